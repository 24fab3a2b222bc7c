"""Times each kind of function and each command, beside a pool of DuckDB processes.

Everything is timed on two clusters, of which one has a store that answers late. The peer reads and
writes local files, and its rows must equal ours. The default sizes need about 10 GB in --scratch.
With --hot, the work is functions that cannot be split, on one bundle that outgrows a slot.
"""

import argparse
import contextlib
import functools
import itertools
import os
import re
import runpy
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import cluster
import duckdb
import pool
import pyarrow.parquet as pq
from cluster import Cluster
from work import RELEASE, ROOT, A, Job, Timing, cpu_seconds

FILES = sorted((ROOT / "bench" / "kinds").glob("*.*"))
KINDS = {file.stem: Job(file) for file in FILES if not file.name.endswith(".duckdb.sql")}
HOT = {file.stem: Job(file) for file in sorted((ROOT / "bench" / "hot").glob("*.sql"))}
SIZES = {
    "small": "--bundles 8 --mean-rows 5000",
    "large": "--bundles 64 --mean-rows 150000",
    "hot": "--bundles 1 --hot 1 --mean-rows 150000",
}
SLOT_MEMORY = "512MiB"
SOURCES = {"logs": "binary/logs", "transactions": "binary/transactions", "hex_logs": "hex/logs"}
QUERY = "SELECT address, count(*) AS n FROM logs GROUP BY address ORDER BY n DESC LIMIT 10"
TARGETS = (f"target_{number}" for number in itertools.count())


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run wide",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add, works = parser.add_argument, [*KINDS, "commands"]
    add("--work", nargs="+", choices=[*works, *HOT], default=works, help="what to time")
    add("--sizes", nargs="+", choices=SIZES, default=["small", "large"], help="of the chain")
    add("--hot", action="store_true", help="default to the size `hot` and the work in bench/hot")
    add("--delay-ms", type=int, default=30, help="added to each request to the second store")
    add("--repeats", type=int, default=1, help="timed runs, after one that is not")
    add("--seed", type=int, default=1, help="of the chain")
    add("--cores", type=int, default=8, help="how many are measured; the stores get the rest")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to time")
    add("--scratch", type=Path, default=Path("/dev/shm"), help="a tmpfs")
    if parser.parse_args().hot:
        parser.set_defaults(work=list(HOT), sizes=["hot"])
    return parser.parse_args()


@functools.cache
def database(scratch: Path) -> duckdb.DuckDBPyConnection:
    """Has what a slot has: one thread, its memory, and a folder to spill to."""
    connection = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
    connection.execute(f"SET memory_limit = '{SLOT_MEMORY}'")
    connection.execute(f"SET temp_directory = '{scratch / f'spill_{os.getpid()}'}'")
    connection.execute("SET enable_progress_bar = false")
    return connection


def peer_file(job: Job, chain: Path, logs: Path, out: Path) -> None:
    """What `job` does to one bundle, in DuckDB, or around the same function with pyarrow."""
    if job.is_python:
        module = runpy.run_path(str(job.file))
        with pq.ParquetWriter(out / logs.name, module["SCHEMA"], compression="zstd") as writer:
            for batch in pq.ParquetFile(logs).iter_batches(columns=module["COLUMNS"]):
                writer.write(module["transform"](batch))
        return

    def file(source: re.Match[str]) -> str:
        folder = chain / SOURCES[source[2]]
        return f"{source[1]} '{folder / logs.name.replace('logs', folder.name)}'"

    dialect = job.file.with_suffix(".duckdb.sql")
    text = (dialect if dialect.exists() else job.file).read_text()
    select = re.sub(r"(FROM|JOIN) (\w+)", file, text)
    options = "COMPRESSION zstd, COMPRESSION_LEVEL 1"
    database(chain.parent).execute(f"COPY ({select}) TO '{out / logs.name}' ({options})")


def digest(folder: Path) -> object:
    """The columns' names, and the count and a checksum of the rows. Order and types don't count."""
    rows = duckdb.read_parquet(f"{folder}/**/*.parquet", hive_partitioning=False)
    columns = sorted(zip(rows.columns, map(str, rows.types), strict=True))
    values = ", ".join(comparable(name, kind) for name, kind in columns)
    return sorted(rows.columns), rows.aggregate(f"count(*), sum(hash({values}))").fetchall()


def comparable(name: str, kind: str) -> str:
    """A number becomes text with all its digits, since DuckDB writes a sum of integers as a double."""
    if re.search("INT|DECIMAL|FLOAT|DOUBLE", kind):
        return rf"regexp_replace({name}::VARCHAR, '(\.[0-9]*[1-9])0*$|\.0*$', '\1')"
    return name


def timing(action: Callable[[], object], pids: list[int]) -> Timing:
    cpu, began = cpu_seconds(pids), time.monotonic()
    action()
    return Timing(time.monotonic() - began, cpu_seconds(pids) - cpu)


@dataclass
class Bench:
    repeats: int
    near: Cluster
    far: Cluster
    timed: pool.Timed
    chain: Path
    table: dict[str, list[str]]
    """For each work, three cells for each size."""

    def row(
        self, name: str, ours: Callable[[Cluster], Timing], peer: Callable[[], Timing] | None
    ) -> None:
        """Alternates the three, and notes their medians."""
        turns = [lambda: ours(self.near), lambda: ours(self.far), *([peer] if peer else [])]
        rounds = [[turn() for turn in turns] for _ in range(self.repeats + 1)]
        columns = list(zip(*rounds, strict=True))
        cells = [f"{median(run.wall_s for run in runs[1:]):.2f}" for runs in columns]
        self.table.setdefault(name, []).extend(cells if peer else [*cells, ""])
        each = (" ".join(f"{run.wall_s:.2f}/{run.cpu_s:.1f}" for run in runs) for runs in columns)
        print(f"{self.chain.name} {name}, wall/CPU s: {' | '.join(each)}", flush=True)

    def function(self, job: Job) -> None:
        ours, theirs = self.chain / "ours", self.chain / "theirs"
        targets: dict[Path, list[str]] = {self.near.connection: [], self.far.connection: []}
        source = ["--from", "logs"] if job.is_python else []
        source += ["--per-bundle"] if job.is_per_bundle else []

        def run(nodes: Cluster) -> Timing:
            targets[nodes.connection].append(target := next(TARGETS))
            pids = nodes.pids("worker", "scheduler", "catalog")
            return timing(lambda: nodes.command("run", job.file, "--into", target, *source), pids)

        def peer() -> Timing:
            shutil.rmtree(theirs, ignore_errors=True)
            theirs.mkdir()
            files = pool.largest_first(self.chain / SOURCES["logs"])
            return self.timed(peer_file, [(job, self.chain, file, theirs) for file in files])

        self.row(job.name, run, peer)
        self.near.command("export", targets[self.near.connection][-1], ours)
        with ThreadPoolExecutor() as threads:
            both = self.near, self.far
            discards = threads.map(lambda nodes: nodes.discard(*targets[nodes.connection]), both)
            if digest(ours) != digest(theirs):
                raise SystemExit(f"{job.name}: our rows are not the peer's")
            list(discards)
        shutil.rmtree(ours)

    def commands(self) -> None:
        logs, out = self.chain / SOURCES["logs"], self.chain / "out"

        def ours(*words: str | Path) -> Callable[[Cluster], Timing]:
            def run(nodes: Cluster) -> Timing:
                took = timing(lambda: nodes.command(*words), [])
                shutil.rmtree(out, ignore_errors=True)
                if words[0] == "import":
                    nodes.discard(str(words[1]))
                return took

            return run

        def query() -> Timing:
            text = QUERY.replace("logs", f"'{logs}/*.parquet'")
            with duckdb.connect(config={"threads": len(os.sched_getaffinity(0))}) as peer:
                return timing(lambda: peer.sql(text).fetchall(), [])

        for nodes in self.near, self.far:
            nodes.command("run", A.file, "--into", "transfers")
        self.row("`import`", ours("import", "again", logs), None)
        self.row("`export`", ours("export", "transfers", out), None)
        self.row("`verify`", ours("verify", "transfers"), None)
        self.row("`query`", ours("query", QUERY), query)
        self.row("`run --dry-run`", ours("run", A.file, "--into", "dry", "--dry-run"), None)
        self.row("`table`", ours("table", "transfers"), None)
        self.row("`runs`", ours("runs"), None)
        for nodes in self.near, self.far:
            nodes.discard("transfers")


def main() -> None:
    args = arguments()
    cores = cluster.set_aside(args.cores)
    table: dict[str, list[str]] = {}
    heads = ["Work"]
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.scratch)))

        def start(name: str, delay_ms: int) -> Cluster:
            options = ["--python", sys.executable, "--store-delay", f"{delay_ms}ms"]
            nodes = cluster.running(args.binary.resolve(), scratch / name, cores, options)
            return stack.enter_context(nodes)

        near, far = start("near", 0), start("far", args.delay_ms)
        timed = stack.enter_context(pool.running(cores))
        for size in args.sizes:
            chain = scratch / size
            for form, option in [("binary", "--transactions"), ("hex", "--hex")]:
                options = [*SIZES[size].split(), option, "--seed", str(args.seed)]
                subprocess.run([near.binary, "generate", chain / form, *options], check=True)
            for nodes, (source, folder) in itertools.product([near, far], SOURCES.items()):
                nodes.command("import", source, chain / folder)
            files = (chain / SOURCES["logs"]).glob("*.parquet")
            logs = sum(pq.read_metadata(file).num_rows for file in files)
            heads += [f"{logs:,} logs", f"With {args.delay_ms} ms", "Peer"]
            bench = Bench(args.repeats, near, far, timed, chain, table)
            for work in args.work:
                if work == "commands":
                    bench.commands()
                else:
                    bench.function((KINDS | HOT)[work])
            for nodes in near, far:
                nodes.discard(*SOURCES)
    for cells in heads, ["---"] * len(heads), *([name, *row] for name, row in table.items()):
        print(f"| {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
