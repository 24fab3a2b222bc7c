"""Times a rerun of the dozen that changes some of its bundles, in each way of comparing them.

Before each timed run, functions with a bug fill the tables: they lose rows in that share of the
bundles. The timed run is the fix, and its rows are checked. The store's total rate is capped.
"""

import argparse
import json
import os
import shlex
import shutil
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import cluster
from main import Chain
from work import RELEASE, WORKS, Job, cpu_seconds

WAYS = ["write_first", "digest_first", "learn"]
PERCENTS = range(0, 101, 5)


@dataclass
class Rerun:
    wall_s: float
    cpu_s: float
    read_mb: float
    written_mb: float
    unchanged: float


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run rerun",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--comparing", nargs="+", choices=WAYS, default=WAYS, help="values of that setting")
    add("--changed", nargs="+", type=int, choices=PERCENTS, default=[0, 5, 50, 100], metavar="%")
    add("--work", choices=["dozen", "A", "B"], default="dozen")
    add("--store-total", type=int, default=400, help="the store's MB a second; 0 is no limit")
    add("--repeats", type=int, default=3, help="timed runs of each case")
    add("--seed", type=int, default=1, help="of the chain and the faults")
    add("--bundles", type=int, default=200)
    add("--mean-rows", type=int, default=190_000, help="logs in a bundle")
    add("--hot-share", type=float, default=0.015, help="of bundles that hold 40 times the mean")
    add("--cores", type=int, default=8, help="how many are measured; the store gets the rest")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--tools", type=Path, default=RELEASE, help="holds the generator and checker to use")
    add("--up", type=shlex.split, default=[], help="for `rebundle up`, as in --up='--workers 2'")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    return parser.parse_args()


def run_all(nodes: cluster.Cluster, jobs: list[Job]) -> int:
    """Returns the bundles that were unchanged."""

    def run(job: Job) -> int:
        status = nodes.command("run", job.file, "--into", job.name, "--json")
        return int(json.loads(status)["unchanged"])

    with ThreadPoolExecutor(len(jobs)) as analysts:
        return sum(analysts.map(run, jobs))


def rerun(nodes: cluster.Cluster, jobs: list[Job], percent: int, chain: Chain) -> Rerun:
    run_all(nodes, [job.with_bug(chain.folder, percent) for job in jobs])
    nodes.command("gc")
    pids = nodes.pids("worker", "scheduler", "catalog")

    def meters() -> list[float]:
        sizes = [nodes.store_counter(name) / 1e6 for name in ["sent_bytes", "received_bytes"]]
        return [time.monotonic(), cpu_seconds(pids), *sizes]

    before = meters()
    unchanged = run_all(nodes, jobs)
    wall_s, cpu_s, read, written = (now - then for now, then in zip(meters(), before, strict=True))
    out = chain.folder / "out"
    for job in jobs:
        nodes.command("export", job.name, out / job.name)
    chain.check(jobs, out, exact=True)
    shutil.rmtree(out)
    return Rerun(wall_s, cpu_s, read, written, unchanged)


def measure(args: argparse.Namespace, scratch: Path) -> dict[tuple[int, str], list[Rerun]]:
    cores = cluster.set_aside(args.cores)
    size = f"--bundles {args.bundles} --mean-rows {args.mean_rows} --hot-share {args.hot_share}"
    chain = Chain(args.tools, scratch / "chain", ["--seed", str(args.seed), *size.split()])
    logs, folder = chain.generate(), scratch / "cluster"
    options = [*args.up, "--store-total", str(args.store_total)]
    results: dict[tuple[int, str], list[Rerun]] = {}
    for way in args.comparing * args.repeats:
        os.environ["REBUNDLE_SCHEDULER__COMPARING"] = way
        with cluster.running(args.binary.resolve(), folder, cores, options) as nodes:
            nodes.command("import", "logs", logs)
            nodes.command("faults", *cluster.STANDARD_FAULTS.split(), "--seed", str(args.seed))
            for percent in args.changed:
                found = rerun(nodes, WORKS[args.work], percent, chain)
                results.setdefault((percent, way), []).append(found)
                print(f"{percent}% changed, {way}: {found}", file=sys.stderr)
        shutil.rmtree(folder)
    return results


def main() -> None:
    args = arguments()
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        results = measure(args, Path(scratch))
    print("| Changed | Comparing | Wall s | CPU s | MB read | MB written | Bundles unchanged |")
    print("|---|---|---|---|---|---|---|")
    for (percent, way), runs in sorted(results.items(), key=lambda item: item[0][0]):
        columns = zip(*(vars(run).values() for run in runs), strict=True)
        wall_s, cpu_s, *counts = map(statistics.median, columns)
        cells = [f"{percent}%", way, f"{wall_s:.2f}", f"{cpu_s:.1f}", *(f"{n:.0f}" for n in counts)]
        print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
