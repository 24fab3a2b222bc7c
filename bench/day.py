"""Times a busy day's hundred reruns against the Polars pools, and compares every row.

The models are in day_models.py, and their chain in day_chain.py. The standard faults are on.
"""

import argparse
import contextlib
import functools
import os
import shlex
import shutil
import statistics
import tempfile
import time
from pathlib import Path

import cluster
import day_models
import history
import polars_peer
import pool
import sets
from day_chain import LOOKUPS, DayChain
from work import RELEASE, TABLES, Job, Timing, cpu_seconds

ENGINES = ["rebundle", "polars", "polars-fused"]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run day",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--models", nargs="+", default=["*"], help="patterns, such as `analysts_*` or `*[0-9]`")
    add("--without", nargs="+", default=[], help="leaves out the models that name these tables")
    add("--each", action="store_true", help="times each model alone")
    add("--engines", nargs="*", choices=ENGINES, default=ENGINES, help="none writes the chain")
    add("--first-runs", action="store_true", help="into empty tables")
    add("--unchecked", action="store_true", help="compares no rows")
    add("--warm-ups", type=int, default=1, help="untimed turns")
    add("--repeats", type=int, default=3, help="timed turns")
    add("--seed", type=int, default=1, help="of the chain")
    add("--bundles", type=int, default=history.BUNDLES, help="in the chain")
    add("--mean-rows", type=int, default=history.MEAN_ROWS, help="logs in a bundle")
    add("--heat", type=int, default=40, help="one bundle has this many times the mean")
    add("--prices", type=int, default=11_000_000, help="rows of that lookup")
    add("--cores", type=int, default=8, help="how many are measured; the store gets the rest")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--up", type=shlex.split, default=[], help="for `rebundle up`, as in --up='--workers 2'")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    add("--cache", type=Path, default=Path("/dev/shm/rebundle-bench"), help="keeps the chain")
    return parser.parse_args()


def start(
    stack: contextlib.ExitStack, args: argparse.Namespace, chain: Path, cores: set[int]
) -> polars_peer.Run:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.scratch)))
    options = ["--max-active", "128", *args.up]
    nodes = stack.enter_context(cluster.running(args.binary, folder, cores, options))
    imports: list[list[str | Path]] = [["import", it, chain / it] for it in TABLES]
    imports += [["import", it, chain / f"{it}.parquet", "--lookup"] for it in LOOKUPS]
    pids, began = nodes.pids("worker", "scheduler", "catalog"), time.monotonic()
    nodes.at_once(imports)
    print(f"import: {time.monotonic() - began:.2f} s, {cpu_seconds(pids):.1f} CPU s")
    cpu = cpu_seconds(pids)
    nodes.wait_for_upkeep()
    print(f"filters: {cpu_seconds(pids) - cpu:.1f} CPU s")
    nodes.command("faults", *cluster.STANDARD_FAULTS.split())
    stack.callback(lambda: print("rare paths:", dict(nodes.rare_paths())))
    return functools.partial(nodes.time, rerun=not args.first_runs, exports=not args.unchecked)


def digests(jobs: list[Job], out: Path) -> dict[str, sets.Digest]:
    with pool.helpers(len(jobs)) as helpers:
        found = {}
        for job in jobs:
            each = helpers.map(sets.stored, [*(out / job.name).rglob("*.parquet")], 1)
            found[job.name] = sum(it[0] for it in each), sum(it[1] for it in each)
        return found


def race(
    args: argparse.Namespace, engines: dict[str, polars_peer.Run], jobs: list[Job], out: Path
) -> None:
    timings: dict[str, list[Timing]] = {name: [] for name in engines}
    answers = []
    for turn in range(-args.warm_ups, args.repeats):
        for name, run in engines.items():
            timing = run(jobs, out)
            timing.output_bytes = sum(it.stat().st_size for it in out.rglob("*.parquet"))
            if turn >= 0:
                timings[name].append(timing)
            if turn == args.repeats - 1 and not args.unchecked:
                answers.append(digests(jobs, out))
            shutil.rmtree(out, ignore_errors=True)
    if wrong := [job.name for job in jobs if len({it[job.name] for it in answers}) > 1]:
        raise SystemExit(f"the engines' rows differ: {', '.join(wrong)}")
    for name, all_of in timings.items():
        walls, cpu = [it.wall_s for it in all_of], statistics.median(it.cpu_s for it in all_of)
        last = all_of[-1]
        print(
            f"{jobs[0].name if len(jobs) == 1 else len(jobs):32} {name:13}"
            f" {statistics.median(walls):6.2f} s (worst {max(walls):6.2f}), {cpu:6.1f} CPU s,"
            f" {(last.read_bytes or 0) / 1e6:6.0f} MB read, {last.output_bytes / 1e6:5.0f} MB out",
            flush=True,
        )


def main() -> None:
    args = arguments()
    chain = DayChain(args.seed, args.bundles, args.mean_rows, args.heat, args.prices)
    print(folder := chain.written(args.cache))
    os.environ["LOOKUPS"] = str(folder)
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.scratch)))
        jobs = [
            job
            for job in day_models.jobs(args.seed, scratch / "sql")
            if any(map(Path(job.name).match, args.models)) and not job.words & {*args.without}
        ]
        read = {it: folder / it for it in TABLES if any(it in job.sources for job in jobs)}
        rows = functools.partial(day_models.rows, args.seed)
        write = functools.partial(polars_peer.one_bundle, rows)
        cores = cluster.set_aside(args.cores) if args.engines else set()
        engines = {
            name: start(stack, args, folder, cores)
            if name == "rebundle"
            else stack.enter_context(polars_peer.running(read, cores, write, "fused" in name))
            for name in args.engines
        }
        for group in [[job] for job in jobs] if args.each else [jobs]:
            race(args, engines, group, scratch / "out")


if __name__ == "__main__":
    main()
