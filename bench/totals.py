"""Times groups and windows across bundles, against one DuckDB query over the whole table.

Both get the same cores and write Parquet. DuckDB reads local files, and has no limit on its memory.
Every answer is compared with DuckDB's.
"""

import argparse
import os
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import cluster
import duckdb
from work import RELEASE, cpu_seconds

BUNDLE_ROWS = 50_000
BLOCK_ROWS = BUNDLE_ROWS // 1000
QUERIES = {
    "daily": """SELECT block_time::DATE AS day, token, count(*) AS n, sum(amount)::BIGINT AS volume
        FROM transfers GROUP BY 1, 2""",
    "distinct": """SELECT block_time::DATE AS day, token, count(*) AS n,
        count(DISTINCT holder) AS holders FROM transfers GROUP BY 1, 2""",
    "many_keys": """SELECT token, holder, count(*) AS n, sum(amount)::BIGINT AS total
        FROM transfers GROUP BY 1, 2""",
    "first_seen": """SELECT block_number, holder, token FROM transfers
        QUALIFY row_number() OVER (PARTITION BY holder ORDER BY block_number, log_index) = 1""",
    "balances": """SELECT block_number, token, holder, (sum(amount) OVER (PARTITION BY token, holder
        ORDER BY block_number, log_index))::BIGINT AS balance FROM transfers""",
    "lag": """SELECT block_number, log_index, amount - lag(amount) OVER (PARTITION BY token
        ORDER BY block_number, log_index) AS change FROM transfers""",
    "one_key": """SELECT block_number, log_index,
        (sum(amount) OVER (ORDER BY block_number, log_index))::BIGINT AS total FROM transfers""",
}

Seconds = tuple[float, float]
"""On the clock, and of CPU."""


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run totals",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--queries", nargs="+", choices=QUERIES, default=list(QUERIES))
    add("--bundles", nargs="+", type=int, default=[20, 200], help=f"each of {BUNDLE_ROWS} rows")
    add("--cores", type=int, default=4)
    add("--repeats", type=int, default=3)
    add("--seed", type=int, default=1)
    add("--binary", type=Path, default=RELEASE / "rebundle")
    return parser.parse_args()


def generate(folder: Path, bundles: int, seed: int) -> None:
    """Tokens and holders are log-uniform, so a few are hot and most are rare."""

    def address(name: str, count: int) -> str:
        share = f"hash(i, {seed}, '{name}') / 2.0 ** 64"
        return f"unhex(sha1(floor({count} ** ({share}))::BIGINT::VARCHAR)) AS {name}"

    folder.mkdir()
    with duckdb.connect(config={"threads": 1}) as duck:
        for start in range(0, bundles * BUNDLE_ROWS, BUNDLE_ROWS):
            duck.sql(f"""SELECT i // {BLOCK_ROWS} AS block_number, i % {BLOCK_ROWS} AS log_index,
                make_timestamp((1700000000 + block_number * 12) * 1000000) AS block_time,
                {address("token", 3000)}, {address("holder", bundles * BUNDLE_ROWS)},
                (hash(i, {seed}) % 1000000000)::BIGINT AS amount
                FROM range({start}, {start + BUNDLE_ROWS}) t(i)
            """).to_parquet(f"{folder}/{start}.parquet", compression="zstd")


def by_duckdb(query: str, source: Path, out: Path, cores: set[int]) -> Seconds:
    os.sched_setaffinity(0, cores)
    config = {"threads": len(cores), "preserve_insertion_order": False}
    with duckdb.connect(config=dict(config)) as duck:
        duck.sql("SET enable_progress_bar = false")
        duck.sql(f"CREATE VIEW transfers AS FROM '{source}/*.parquet'")
        began, cpu = time.monotonic(), time.process_time()
        duck.sql(query).to_parquet(str(out), compression="zstd")
        return time.monotonic() - began, time.process_time() - cpu


def by_cluster(ours: cluster.Cluster, function: Path, wanted: Path) -> Seconds:
    nodes, out = ours.pids("worker", "scheduler", "catalog"), wanted.with_name("ours")
    began, cpu = time.monotonic(), cpu_seconds(nodes)
    ours.command("run", function, "--into", function.stem)
    seconds = time.monotonic() - began, cpu_seconds(nodes) - cpu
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
    return seconds


def measure(options: argparse.Namespace, bundles: int, cores: set[int], folder: Path) -> None:
    source, wanted = folder / "transfers", folder / "duckdb.parquet"
    generate(source, bundles, options.seed)
    with (
        cluster.running(options.binary, folder / "cluster", cores, []) as ours,
        ProcessPoolExecutor(1, get_context("spawn")) as peer,
    ):
        ours.command("import", "transfers", source)
        for name in options.queries:
            function, rounds = folder / f"{name}_rows.sql", []
            function.write_text(QUERIES[name])
            for _ in range(options.repeats):
                theirs = peer.submit(by_duckdb, QUERIES[name], source, wanted, cores).result()
                rounds.append(by_cluster(ours, function, wanted) + theirs)
            medians = " | ".join(f"{statistics.median(it):.2f}" for it in zip(*rounds, strict=True))
            print(f"| {name} | {bundles * BUNDLE_ROWS:,} | {medians} |", flush=True)


def main() -> None:
    options = arguments()
    cores = cluster.set_aside(options.cores, idlest=True)
    print("| Query | Rows | rebundle, s | Its CPU, s | DuckDB, s | Its CPU, s |")
    print("|---|--:|--:|--:|--:|--:|")
    for bundles in options.bundles:
        with tempfile.TemporaryDirectory() as folder:
            measure(options, bundles, cores, Path(folder))


if __name__ == "__main__":
    main()
