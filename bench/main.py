"""Times rebundle from submit to settled, alternating with its peers on the same cores.

Each engine first does each work once, untimed. The rows of every timed run are checked against
answers that share no code with rebundle. The default size needs about 25 GB in --scratch.
"""

import argparse
import contextlib
import dataclasses
import functools
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import cluster
import decoder_sets
import distant
import mainnet
import polars_jobs
import polars_peer
import pool
import report
from polars_peer import Rows, Run
from report import OURS
from work import RELEASE, WORKS, A, C, Job, Timing

PEERS = {"polars": list(WORKS), "polars-fused": ["dozen"], "spark": ["A", "B"]}
C_DEFAULTS = "C-defaults"
STANDARD = [*WORKS, C_DEFAULTS]
SMALL_CHAIN = ["--bundles", "1", "--mean-rows", "1000"]
SUBMIT_SHARE = 0.1
BUNDLES, MEAN_ROWS = 200, 190_000
SET_WORKS = decoder_sets.works()
WORK_HELP = f"""what to time: {", ".join(STANDARD)} or small; or SET, SET/FORM, SET/FORM/DECODER or
SET/FORM/each, with a set of {", ".join(decoder_sets.SETS)} and a form of {", ".join(mainnet.FORMS)}"""

Check = Callable[[list[Job], Path, bool], int]
"""Judges the jobs' files in a folder, with or without exact doubles, and counts the rows."""


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add, works = parser.add_argument, [*STANDARD, "small"]
    add(
        "--work",
        nargs="+",
        choices=[*works, *SET_WORKS],
        default=works,
        metavar="WORK",
        help=WORK_HELP,
    )
    add("--peers", nargs="*", choices=PEERS, default=["polars"], help="name none to run alone")
    add("--repeats", type=int, default=3, help="timed runs of each work by each engine")
    add("--seed", type=int, default=1, help="of the chain and the faults")
    add(
        "--bundles",
        type=int,
        help=f"of the chain; None is {BUNDLES}, or {mainnet.BUNDLES} for a set",
    )
    add(
        "--mean-rows",
        type=int,
        help=f"logs in a bundle; None is {MEAN_ROWS}, or {mainnet.MEAN_ROWS} for a set",
    )
    add("--hot-share", type=float, default=0.015, help="of bundles that hold 40 times the mean")
    add("--cores", type=int, default=8, help="how many are measured; the store gets the rest")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--baseline", type=Path, help="another rebundle, to alternate with on the SQL works")
    add("--store", choices=distant.STORES, default="near", help="far ones have a heavy tail")
    add("--tools", type=Path, default=RELEASE, help="holds the generator and checker to use")
    add("--up", type=shlex.split, default=[], help="for `rebundle up`, as in --up='--workers 2'")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    add("--json", type=Path, help="also write every timing to this file")
    add(
        "--summary",
        action="store_true",
        help=f"end with at most {report.SUMMARY_CHARS} characters of results",
    )
    args = parser.parse_args()
    if not 0 < args.cores < len(os.sched_getaffinity(0)):
        parser.error("--cores must leave at least one of this machine's cores for the store")
    if args.repeats < 1:
        parser.error("--repeats must be at least 1")
    return args


@dataclasses.dataclass
class Chain:
    """A generated chain, and the judge of what is decoded from it."""

    tools: Path
    folder: Path
    options: list[str]

    def generate(self) -> Path:
        command = [str(self.tools / "rebundle"), "generate", str(self.folder), *self.options]
        subprocess.run(command, check=True)
        return self.folder / "logs"

    def check(self, jobs: list[Job], out: Path, exact: bool) -> int:
        """Stops the benchmark unless every bundle of every job is right. Returns the rows."""
        command = [str(self.tools / "corvid-check"), str(out), *(job.name for job in jobs)]
        command += self.options if exact else [*self.options, "--allow-rounding"]
        counts = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        return sum(int(line.split()[1]) for line in counts.splitlines())


def with_defaults(job: Job, folder: Path) -> Job:
    """The same Python function, but called for each block and never split."""
    file = folder / job.file.name
    file.write_text(re.sub(r"(?m)^(BATCH_ROWS|STATEFUL) = .*\n", "", job.file.read_text()))
    return Job(file)


def staggered(nodes: cluster.Cluster) -> Run:
    """Spreads a work's submits over a share of the time that it took the last time."""
    last_wall_s = 0.0

    def run(jobs: list[Job], out: Path) -> Timing:
        nonlocal last_wall_s
        timing = nodes.time(jobs, out, SUBMIT_SHARE * last_wall_s)
        last_wall_s = timing.wall_s
        return timing

    return run


def alternate(
    work: str, jobs: list[Job], engines: dict[str, Run], check: Check, out: Path, repeats: int
) -> dict[str, list[Timing]]:
    timings: dict[str, list[Timing]] = {engine: [] for engine in engines}
    for repeat in range(repeats + 1):
        for engine, run in engines.items():
            timing = run(jobs, out)
            if repeat > 0:
                # Only our SQL functions promise correctly rounded doubles.
                exact = engine == OURS and not any(job.is_python for job in jobs)
                timing.rows = check(jobs, out, exact)
                timing.output_bytes = sum(file.stat().st_size for file in out.rglob("*.parquet"))
                timings[engine].append(timing)
            shutil.rmtree(out)
            label = f"run {repeat}" if repeat else "warm-up"
            print(f"{work}, {engine}, {label}: {timing.wall_s:.2f} s", file=sys.stderr)
    return timings


def start_peer(
    name: str, logs: Path, cores: set[int], rows: Rows
) -> contextlib.AbstractContextManager[Run]:
    if name == "spark":
        import spark_peer  # installed only on request

        return spark_peer.running(logs, cores)
    return polars_peer.running(logs, cores, rows, fused=name == "polars-fused")


@dataclasses.dataclass
class Bench:
    args: argparse.Namespace
    scratch: Path
    cores: set[int]
    clusters: dict[str, cluster.Cluster]
    results: report.Results = dataclasses.field(default_factory=dict)

    def time(self, work: str, jobs: list[Job], engines: dict[str, Run], check: Check) -> None:
        out = self.scratch / "out"
        self.results[work] = alternate(work, jobs, engines, check, out, self.args.repeats)

    def engines(self, peers: dict[str, Run], baseline: bool = True) -> dict[str, Run]:
        runs = {
            name: staggered(nodes)
            for name, nodes in self.clusters.items()
            if baseline or name == OURS
        }
        return {OURS: runs[OURS]} | peers | runs

    @contextlib.contextmanager
    def source(self, logs: Path, peers: list[str], rows: Rows) -> Iterator[dict[str, Run]]:
        """Imports `logs`, turns the faults on and starts the peers."""
        for nodes in self.clusters.values():
            nodes.command("import", "logs", logs)
            nodes.command("faults", *cluster.STANDARD_FAULTS.split(), "--seed", str(self.args.seed))
        with contextlib.ExitStack() as stack:
            start = functools.partial(start_peer, logs=logs, cores=self.cores, rows=rows)
            yield {name: stack.enter_context(start(name)) for name in peers}
        for nodes in self.clusters.values():
            nodes.discard("logs")
        shutil.rmtree(logs)

    def chain(self, name: str, options: list[str]) -> Chain:
        return Chain(
            self.args.tools, self.scratch / name, ["--seed", str(self.args.seed), *options]
        )

    def small(self) -> None:
        chain, nodes = self.chain("small", SMALL_CHAIN), self.clusters[OURS]
        nodes.command("import", "small_logs", chain.generate())
        job = Job(chain.folder / A.file.name)
        job.file.write_text(A.file.read_text().replace("FROM logs", "FROM small_logs"))
        self.time("small", [job], {OURS: nodes.time}, chain.check)

    def standard(self, works: list[str]) -> None:
        bundles, rows = self.args.bundles or BUNDLES, self.args.mean_rows or MEAN_ROWS
        size = f"--bundles {bundles} --mean-rows {rows} --hot-share {self.args.hot_share}"
        chain = self.chain("chain", size.split())
        with self.source(chain.generate(), self.args.peers, polars_jobs.rows) as started:
            for work in works:
                peers = {name: run for name, run in started.items() if work in PEERS[name]}
                jobs = [with_defaults(C, chain.folder)] if work == C_DEFAULTS else WORKS[work]
                engines = self.engines(peers, baseline=not jobs[0].is_python)
                self.time(work, jobs, engines, chain.check)

    def decoder_sets(self, works: list[decoder_sets.Work]) -> None:
        bundles, rows = (
            self.args.bundles or mainnet.BUNDLES,
            self.args.mean_rows or mainnet.MEAN_ROWS,
        )
        forms = list(dict.fromkeys(work.form for work in works))
        mainnet.generate(self.scratch, forms, self.args.seed, bundles, rows)
        names = [name for name in self.args.peers if name.startswith("polars")]
        for form in forms:
            logs = self.scratch / form
            source = self.source(logs, names, functools.partial(decoder_sets.rows, form))
            with pool.helpers(bundles) as helpers, source as started:
                check = decoder_sets.Judge(logs, form, helpers).check
                for work in (work for work in works if work.form == form):
                    peers = {
                        n: run for n, run in started.items() if n == "polars" or not work.decoder
                    }
                    self.time(work.name, work.jobs(self.scratch), self.engines(peers), check)


def measure(args: argparse.Namespace, stack: contextlib.ExitStack) -> report.Results:
    cores = cluster.set_aside(args.cores)
    scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.scratch)))
    python = ["--python", sys.executable] if {"C", C_DEFAULTS} & set(args.work) else []
    binary, options = args.binary.resolve(), args.up + python + distant.options(args.store)
    up = cluster.running(binary, scratch / "cluster", cores, options)
    bench = Bench(args, scratch, cores, {OURS: stack.enter_context(up)})
    if "small" in args.work:
        bench.small()
    if args.baseline:
        old, folder = args.baseline.resolve(), scratch / "baseline"
        up = distant.baseline(old, binary, args.store, folder, cores, args.up)
        bench.clusters["baseline"] = stack.enter_context(up)
    if standard := [work for work in args.work if work in STANDARD]:
        bench.standard(standard)
    if works := [work for name in args.work for work in SET_WORKS.get(name, [])]:
        bench.decoder_sets(list(dict.fromkeys(works)))
    return bench.results


def main() -> None:
    args = arguments()
    with contextlib.ExitStack() as stack:
        results = measure(args, stack)
    report.show(results)
    if args.json:
        args.json.write_text(json.dumps(results, default=dataclasses.asdict, indent=1))
    if args.summary:
        print(f"\n{report.summary(results)}")


if __name__ == "__main__":
    main()
