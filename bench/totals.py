"""Times joins, groups and windows across bundles, against one DuckDB query over the whole tables.

Both get the same cores and write Parquet. DuckDB reads local files, and has no limit on its memory.
Every answer is compared with DuckDB's.
"""

import argparse
import os
import re
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import cluster
import duckdb
from totals_cases import BUNDLE_ROWS, KINDS, LOOKUPS, QUERIES, for_duckdb, generate
from work import RELEASE, cpu_seconds

Seconds = tuple[float, float]
"""On the clock, and of CPU."""


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run totals",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--queries", nargs="+", choices=[*KINDS, *QUERIES], default=list(KINDS))
    add("--bundles", nargs="+", type=int, default=[20, 200], help=f"each of {BUNDLE_ROWS} rows")
    add("--priced", type=int, default=200, help="tokens with a price in most minutes")
    add("--cores", type=int, default=4)
    add("--repeats", type=int, default=3)
    add("--seed", type=int, default=1)
    add("--refresh", action="store_true", help="time a refresh after 2%% more transfers")
    add("--binary", type=Path, default=RELEASE / "rebundle")
    return parser.parse_args()


def by_duckdb(query: str, sources: Path, out: Path, cores: set[int]) -> Seconds:
    os.sched_setaffinity(0, cores)
    config = {"threads": len(cores), "preserve_insertion_order": False}
    with duckdb.connect(config=dict(config)) as duck:
        duck.sql("SET enable_progress_bar = false")
        for source in sources.iterdir():
            duck.sql(f"CREATE VIEW {source.name} AS FROM '{source}/*.parquet'")
        began, cpu = time.monotonic(), time.process_time()
        duck.sql(for_duckdb(query)).to_parquet(str(out), compression="zstd")
        return time.monotonic() - began, time.process_time() - cpu


def timed(ours: cluster.Cluster, *command: str | Path) -> Seconds:
    nodes = ours.pids("worker", "scheduler", "catalog")
    began, cpu = time.monotonic(), cpu_seconds(nodes)
    ours.command(*command)
    return time.monotonic() - began, cpu_seconds(nodes) - cpu


def by_cluster(ours: cluster.Cluster, function: Path, wanted: Path) -> Seconds:
    seconds = timed(ours, "run", function, "--into", function.stem)
    compare_and_drop(ours, function, wanted)
    return seconds


def by_refresh(ours: cluster.Cluster, function: Path, wanted: Path) -> tuple[float, ...]:
    """A first run on all transfers but the last fiftieth, and then a refresh with those."""
    files = sorted((wanted.parent / "sources/transfers").iterdir(), key=lambda it: int(it.stem))
    cut = len(files) - max(1, len(files) // 50)
    with tempfile.TemporaryDirectory(dir=wanted.parent) as name:
        old, new = Path(name, "old"), Path(name, "new")
        for folder, own in ((old, files[:cut]), (new, files[cut:])):
            folder.mkdir()
            for file in own:
                (folder / file.name).hardlink_to(file)
        ours.discard("transfers")
        ours.command("import", "transfers", old)
        first = timed(ours, "run", function, "--into", function.stem)
        ours.command("import", "transfers", new, "--append")
    seconds = first + timed(ours, "refresh", function.stem)
    compare_and_drop(ours, function, wanted)
    return seconds


def compare_and_drop(ours: cluster.Cluster, function: Path, wanted: Path) -> None:
    out = wanted.with_name("ours")
    ours.command("export", function.stem, out)
    ours.discard(function.stem)
    with duckdb.connect(config={"threads": 4}) as duck:
        digests = [
            duck.sql(f"SELECT count(*), sum(hash(t)) FROM '{files}' t").fetchall()
            for files in (out / "**/*.parquet", wanted)
        ]
    if digests[0] != digests[1]:
        raise SystemExit(f"`{function.stem}` has other rows than DuckDB's: {digests}")
    shutil.rmtree(out)


def measure(options: argparse.Namespace, bundles: int, cores: set[int], folder: Path) -> None:
    sources, wanted = folder / "sources", folder / "duckdb.parquet"
    names = [name for chosen in options.queries for name in KINDS.get(chosen, [chosen])]
    tables = {it for name in names for it in re.findall(r"(?:FROM|JOIN) (\w+s)\b", QUERIES[name])}
    for table in tables:
        generate(sources / table, table, bundles, options.priced, options.seed)
    medians = {}
    with (
        cluster.running(options.binary, folder / "cluster", cores, []) as ours,
        ProcessPoolExecutor(1, get_context("spawn")) as peer,
    ):
        for table in tables:
            ours.command("import", table, sources / table, *["--lookup"] * (table in LOOKUPS))
        for name in names:
            function, rounds = folder / f"{name}_rows.sql", []
            function.write_text(QUERIES[name])
            for _ in range(options.repeats):
                theirs = peer.submit(by_duckdb, QUERIES[name], sources, wanted, cores).result()
                by_us = by_refresh if options.refresh else by_cluster
                rounds.append(by_us(ours, function, wanted) + theirs)
            medians[name] = [statistics.median(it) for it in zip(*rounds, strict=True)]
            cells = " | ".join(f"{it:.2f}" for it in medians[name])
            print(f"| {name} | {bundles * BUNDLE_ROWS:,} | {cells} |", flush=True)
    if KINDS["decoders"].keys() <= medians.keys():
        pairs = zip(medians["decoder"], medians["decoder_tokens"], strict=True)
        cells = " | ".join(f"{joined / alone - 1:+.0%}" for alone, joined in pairs)
        print(f"| The join adds | {bundles * BUNDLE_ROWS:,} | {cells} |", flush=True)


def main() -> None:
    options = arguments()
    cores = cluster.set_aside(options.cores, idlest=True)
    timings = ["rebundle", *["Its refresh"] * options.refresh, "DuckDB"]
    print("| Query | Rows |" + "".join(f" {it}, s | Its CPU, s |" for it in timings))
    print("|---|--:|" + "--:|--:|" * len(timings))
    for bundles in options.bundles:
        with tempfile.TemporaryDirectory() as folder:
            measure(options, bundles, cores, Path(folder))


if __name__ == "__main__":
    main()
