"""Times rebundle from submit to settled, alternating with its peers on the same cores.

Each engine first does each work once, untimed. The rows of every timed run are checked against the
generator's own answers. The default size needs about 25 GB in --scratch.
"""

import argparse
import contextlib
import dataclasses
import functools
import json
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import cluster
import distant
import polars_peer
import report
from polars_peer import Run
from report import OURS
from work import RELEASE, WORKS, A, Job, Timing

PEERS = {"polars": list(WORKS), "polars-fused": ["dozen"], "spark": ["A", "B"]}
SMALL_CHAIN = ["--bundles", "1", "--mean-rows", "1000"]
SUBMIT_SHARE = 0.1


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add, works = parser.add_argument, [*WORKS, "small"]
    add("--work", nargs="+", choices=works, default=works, help="what to time")
    add("--peers", nargs="*", choices=PEERS, default=["polars"], help="name none to run alone")
    add("--repeats", type=int, default=3, help="timed runs of each work by each engine")
    add("--seed", type=int, default=1, help="of the chain and the faults")
    add("--bundles", type=int, default=200, help="of the chain")
    add("--mean-rows", type=int, default=190_000, help="logs in a bundle")
    add("--hot-share", type=float, default=0.015, help="of bundles that hold 40 times the mean")
    add("--cores", type=int, default=8, help="how many are measured; the store gets the rest")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--baseline", type=Path, help="another rebundle, to alternate with on the SQL works")
    add("--store", choices=distant.STORES, default="near", help="far ones have a heavy tail")
    add("--tools", type=Path, default=RELEASE, help="holds the generator and checker to use")
    add("--up", type=shlex.split, default=[], help="for `rebundle up`, as in --up='--workers 2'")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    add("--json", type=Path, help="also write every timing to this file")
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
    work: str, jobs: list[Job], engines: dict[str, Run], chain: Chain, repeats: int
) -> dict[str, list[Timing]]:
    timings: dict[str, list[Timing]] = {engine: [] for engine in engines}
    out = chain.folder / "out"
    for repeat in range(repeats + 1):
        for engine, run in engines.items():
            timing = run(jobs, out)
            if repeat > 0:
                # Only our SQL functions promise correctly rounded doubles.
                exact = engine == OURS and not any(job.is_python for job in jobs)
                timing.rows = chain.check(jobs, out, exact)
                timing.output_bytes = sum(file.stat().st_size for file in out.rglob("*.parquet"))
                timings[engine].append(timing)
            shutil.rmtree(out)
            label = f"run {repeat}" if repeat else "warm-up"
            print(f"{work}, {engine}, {label}: {timing.wall_s:.2f} s", file=sys.stderr)
    return timings


def start_peer(name: str, logs: Path, cores: set[int]) -> contextlib.AbstractContextManager[Run]:
    if name == "spark":
        import spark_peer  # installed only on request

        return spark_peer.running(logs, cores)
    return polars_peer.running(logs, cores, fused=name == "polars-fused")


def measure(args: argparse.Namespace, stack: contextlib.ExitStack) -> report.Results:
    cores = cluster.set_aside(args.cores)
    scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.scratch)))
    python = ["--python", sys.executable] if "C" in args.work else []
    binary, options = args.binary.resolve(), args.up + python + distant.options(args.store)
    up = cluster.running(binary, scratch / "cluster", cores, options)
    nodes = stack.enter_context(up)
    timed = functools.partial(alternate, repeats=args.repeats)
    seed, results = ["--seed", str(args.seed)], {}

    if "small" in args.work:
        chain = Chain(args.tools, scratch / "small", seed + SMALL_CHAIN)
        nodes.command("import", "small_logs", chain.generate())
        job = Job(chain.folder / A.file.name)
        job.file.write_text(A.file.read_text().replace("FROM logs", "FROM small_logs"))
        results["small"] = timed("small", [job], {OURS: nodes.time}, chain)

    if works := [work for work in args.work if work in WORKS]:
        size = f"--bundles {args.bundles} --mean-rows {args.mean_rows} --hot-share {args.hot_share}"
        chain = Chain(args.tools, scratch / "chain", seed + size.split())
        logs = chain.generate()
        peers = {name: stack.enter_context(start_peer(name, logs, cores)) for name in args.peers}
        clusters = [nodes]
        if args.baseline:
            old, folder = args.baseline.resolve(), scratch / "baseline"
            up = distant.baseline(old, binary, args.store, folder, cores, args.up)
            clusters.append(stack.enter_context(up))
        for each in clusters:
            each.command("import", "logs", logs)
            each.command("faults", *cluster.STANDARD_FAULTS.split(), *seed)
        for work in works:
            engines = {name: run for name, run in peers.items() if work in PEERS[name]}
            if args.baseline and work != "C":
                engines["baseline"] = staggered(clusters[1])
            results[work] = timed(work, WORKS[work], {OURS: staggered(nodes), **engines}, chain)
    return results


def main() -> None:
    args = arguments()
    with contextlib.ExitStack() as stack:
        results = measure(args, stack)
    report.show(results)
    if args.json:
        args.json.write_text(json.dumps(results, default=dataclasses.asdict, indent=1))


if __name__ == "__main__":
    main()
