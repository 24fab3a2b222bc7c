"""Times rebundle from submit to settled, alternating with its peers on the same cores.

Each engine first does each work once, untimed. The rows of every timed run are checked against
answers that share no code with rebundle. The default size needs about 25 GB in --scratch, where
the sets' chains and answers stay cached in `rebundle-bench`.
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
import distant
import history
import polars_jobs
import polars_peer
import pyarrow.parquet as pq
import python_peer
import report
import sets
from day_chain import DayChain
from polars_peer import Rows, Run
from report import BASELINE, OURS
from work import RELEASE, TABLES, WORKS, A, C, Job, Sources, Timing, bundles, named_by

PEERS = {"polars": list(WORKS), "polars-fused": ["dozen"], "spark": ["A", "B"]}
C_DEFAULTS = "C-defaults"
STANDARD = [*WORKS, C_DEFAULTS]
SMALL_CHAIN = ["--bundles", "1", "--mean-rows", "1000"]
SUBMIT_SHARE = 0.1
BUNDLES, MEAN_ROWS = 200, 190_000
WAYS = ["rerun", "staggered"]
QUICK = {"peers": [], "ways": [], "repeats": 1, "warm_ups": 0, "bundles": 4, "cores": 4}
WORK_HELP = f"""what to time: {", ".join(STANDARD)} or small; or SET, SET/FORM, SET/FORM/each or
SET/FORM/NAME+NAME, with a set of {", ".join(sets.SETS)} and a form of {", ".join(history.FORMS)}"""

Check = Callable[[list[Job], Path, bool], int]
"""Judges the jobs' files in a folder, with or without exact doubles, and counts the rows."""


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add, works = parser.add_argument, [*STANDARD, "small"]
    add("--work", nargs="+", default=works, help=WORK_HELP)
    peers = ["polars", "polars-fused"]
    add("--peers", nargs="*", choices=PEERS, default=peers, help="name none to run alone")
    add(
        "--ways",
        nargs="*",
        choices=WAYS,
        default=["rerun"],
        help="for SQL sets, beside a first run; the dozen has only reruns",
    )
    add("--stagger", type=float, default=SUBMIT_SHARE, help="of a run, for `staggered` submits")
    add("--quick", action="store_true", help=f"on the idlest cores, with the defaults {QUICK}")
    add("--warm-ups", type=int, default=1, help="untimed runs of each work by each engine")
    add("--repeats", type=int, default=3, help="timed runs of each work by each engine")
    add("--seed", type=int, default=1, help="of the chain and the faults")
    add(
        "--bundles",
        type=int,
        help=f"of the chain; None is {BUNDLES}, or {history.BUNDLES} for a set",
    )
    add(
        "--mean-rows",
        type=int,
        help=f"logs in a bundle; None is {MEAN_ROWS}, or {history.MEAN_ROWS} for a set",
    )
    add("--hot-share", type=float, default=0.015, help="of bundles that hold 40 times the mean")
    add(
        "--heat",
        type=int,
        help="sets get the day's chain, with a bundle of this many times the mean",
    )
    add("--cores", type=int, default=8, help="how many are measured; the store gets the rest")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--baseline", type=Path, help="another rebundle, to alternate with on all but C")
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
    if parser.parse_args().quick:
        parser.set_defaults(**QUICK)
    args = parser.parse_args()
    try:
        args.sets = [work for name in args.work if name not in works for work in sets.works(name)]
    except LookupError as error:
        parser.error(f"--work: {error}")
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


def ways(name: str, nodes: cluster.Cluster, wanted: list[str], stagger: float) -> dict[str, Run]:
    """A first run, with all submitted at once, and the wanted other ways."""
    first_s = 0.0

    def first(jobs: list[Job], out: Path) -> Timing:
        nonlocal first_s
        timing = nodes.time(jobs, out)
        first_s = timing.wall_s
        return timing

    others: dict[str, Run] = {
        "rerun": functools.partial(nodes.time, rerun=True),
        "staggered": lambda jobs, out: nodes.time(jobs, out, stagger * first_s),
    }
    return {name: first} | {f"{name} {way}": others[way] for way in wanted}


def sizes(jobs: list[Job], sources: Sources) -> dict[str, int]:
    """The fields of `Timing` that describe the input."""
    found = {"bundles": len(bundles(sources)), "source_bytes": 0, "column_bytes": 0}
    for source, folder in sources.items():
        words = named_by(jobs, source)
        for file in folder.glob("*.parquet") if words else []:
            found["source_bytes"] += file.stat().st_size
            groups = pq.read_metadata(file).to_dict()["row_groups"]
            named = (c for g in groups for c in g["columns"] if c["path_in_schema"] in words)
            found["column_bytes"] += sum(chunk["total_compressed_size"] for chunk in named)
    return found


def alternate(
    work: str, jobs: list[Job], engines: dict[str, Run], check: Check, out: Path, repeats: range
) -> dict[str, list[Timing]]:
    """Repeats below 1 are warm-ups."""
    timings: dict[str, list[Timing]] = {engine: [] for engine in engines}
    for repeat in repeats:
        for engine, run in engines.items():
            timing = run(jobs, out)
            if repeat > 0:
                # Only our SQL functions promise correctly rounded doubles.
                exact = engine.startswith(OURS) and not any(job.is_python for job in jobs)
                timing.rows = check(jobs, out, exact)
                timing.output_bytes = sum(file.stat().st_size for file in out.rglob("*.parquet"))
                timings[engine].append(timing)
            shutil.rmtree(out)
            label = f"run {repeat}" if repeat > 0 else "warm-up"
            print(f"{work}, {engine}, {label}: {timing.wall_s:.2f} s", file=sys.stderr)
    return timings


def set_sources(args: argparse.Namespace, form: str, tables: set[str]) -> Sources:
    cache = args.scratch / "rebundle-bench"
    size = args.bundles or history.BUNDLES, args.mean_rows or history.MEAN_ROWS
    if not args.heat:
        return history.History(cache, args.seed, *size).sources(form, tables)
    folder = DayChain(args.seed, *size, args.heat, prices=0, form=form).written(cache)
    return {table: folder / table for table in TABLES if table in tables}


def start_peer(
    name: str, sources: Sources, cores: set[int], rows: Rows
) -> contextlib.AbstractContextManager[Run]:
    if name == "spark":
        import spark_peer  # installed only on request

        return spark_peer.running(sources["logs"], cores)
    if name == "pool":
        return polars_peer.running(sources, cores, python_peer.one_bundle)
    write = functools.partial(polars_peer.one_bundle, rows)
    return polars_peer.running(sources, cores, write, fused=name == "polars-fused")


@dataclasses.dataclass
class Bench:
    args: argparse.Namespace
    scratch: Path
    cores: set[int]
    clusters: dict[str, cluster.Cluster]
    results: report.Results = dataclasses.field(default_factory=dict)

    def time(
        self, work: str, jobs: list[Job], sources: Sources, engines: dict[str, Run], check: Check
    ) -> None:
        repeats = range(1 - self.args.warm_ups, self.args.repeats + 1)
        timings = alternate(work, jobs, engines, check, self.scratch / "out", repeats)
        self.results[work] = timings
        size = sizes(jobs, sources)
        for runs in timings.values():
            for run in runs:
                vars(run).update(size)

    def engines(self, peers: dict[str, Run], baseline: bool = True) -> dict[str, Run]:
        runs = {
            name: staggered(nodes)
            for name, nodes in self.clusters.items()
            if baseline or name == OURS
        }
        return {OURS: runs[OURS]} | peers | runs

    @contextlib.contextmanager
    def source(self, sources: Sources, peers: list[str], rows: Rows) -> Iterator[dict[str, Run]]:
        """Imports `sources`, turns the faults on and starts the peers."""
        for nodes in self.clusters.values():
            nodes.at_once([["import", name, folder] for name, folder in sources.items()])
            nodes.wait_for_upkeep()
            nodes.command("faults", *cluster.STANDARD_FAULTS.split(), "--seed", str(self.args.seed))
        with contextlib.ExitStack() as stack:
            start = functools.partial(start_peer, sources=sources, cores=self.cores, rows=rows)
            yield {name: stack.enter_context(start(name)) for name in peers}
        for nodes in self.clusters.values():
            nodes.command("faults", "--clear")
            nodes.discard(*sources)

    def chain(self, name: str, options: list[str]) -> Chain:
        return Chain(
            self.args.tools, self.scratch / name, ["--seed", str(self.args.seed), *options]
        )

    def small(self) -> None:
        chain, nodes = self.chain("small", SMALL_CHAIN), self.clusters[OURS]
        nodes.command("import", "small_logs", logs := chain.generate())
        job = Job(chain.folder / A.file.name)
        job.file.write_text(A.file.read_text().replace("FROM logs", "FROM small_logs"))
        self.time("small", [job], {"logs": logs}, {OURS: nodes.time}, chain.check)

    def standard(self, works: list[str]) -> None:
        count, rows = self.args.bundles or BUNDLES, self.args.mean_rows or MEAN_ROWS
        size = f"--bundles {count} --mean-rows {rows} --hot-share {self.args.hot_share}"
        chain = self.chain("chain", size.split())
        sources = {"logs": chain.generate()}
        with self.source(sources, self.args.peers, polars_jobs.rows) as started:
            for work in works:
                peers = {name: run for name, run in started.items() if work in PEERS[name]}
                jobs = [with_defaults(C, chain.folder)] if work == C_DEFAULTS else WORKS[work]
                engines = self.engines(peers, baseline=not jobs[0].is_python)
                if work == "dozen" and "rerun" in self.args.ways:
                    for name, nodes in self.clusters.items():
                        engines[f"{name} rerun"] = functools.partial(nodes.time, rerun=True)
                self.time(work, jobs, sources, engines, chain.check)
        shutil.rmtree(chain.folder)

    def sets(self, form: str, works: list[sets.Work]) -> None:
        args = self.args
        jobs = {work: work.jobs(self.scratch) for work in works}
        tables = {table for each in jobs.values() for job in each for table in job.sources}
        sources = set_sources(args, form, tables)
        wanted = {work: work.peers(args.peers) for work in works}
        names = list(dict.fromkeys(name for each in wanted.values() for name in each))
        source = self.source(sources, names, functools.partial(sets.rows, form))
        with sets.judge(sources, form) as judge, source as started:
            for work in works:
                others = args.ways if len(jobs[work]) > 1 and not work.is_python else []
                engines: dict[str, Run] = {}
                for name, nodes in self.clusters.items():
                    engines |= ways(name, nodes, others, args.stagger)
                engines |= {name: started[name] for name in wanted[work]}
                self.time(work.name, jobs[work], sources, engines, judge.check)


def measure(args: argparse.Namespace, stack: contextlib.ExitStack) -> report.Results:
    cores = cluster.set_aside(args.cores, idlest=args.quick)
    scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.scratch)))
    has_python = {"C", C_DEFAULTS} & set(args.work) or any(work.is_python for work in args.sets)
    python = ["--python", sys.executable] if has_python else []
    binary, options = args.binary.resolve(), args.up + python + distant.options(args.store)
    up = cluster.running(binary, scratch / "cluster", cores, options)
    bench = Bench(args, scratch, cores, {OURS: stack.enter_context(up)})
    if "small" in args.work:
        bench.small()
    if args.baseline:
        old, folder = args.baseline.resolve(), scratch / "baseline"
        up = distant.baseline(old, binary, args.store, folder, cores, args.up + python)
        bench.clusters[BASELINE] = stack.enter_context(up)
    if standard := [work for work in args.work if work in STANDARD]:
        bench.standard(standard)
    for form in dict.fromkeys(work.form for work in args.sets):
        bench.sets(form, [work for work in dict.fromkeys(args.sets) if work.form == form])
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
    print(f"\n{report.one_line(results)}")


if __name__ == "__main__":
    main()
