"""Times how fast one scheduler and one catalog settle light bundles, and checks every table's rows.

    .tools/python/bin/python bench/settling.py --binary target/release/rebundle --bundles 14000 busy

Each step starts its own cluster, and prints one line for each figure. $TMPDIR should be a tmpfs with
250 kB for each bundle. Nodes take REBUNDLE_ settings from the environment, as REBUNDLE_WORKER__SLOTS.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import re
import shutil
import signal
import statistics
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb
import psutil
import pyarrow.compute as pc
import pyarrow.parquet as pq
from deployment import (
    DIGEST,
    FIGURES,
    MB,
    ROLES,
    TINY_ROWS,
    TRANSFERS,
    Deployment,
    Digest,
    Options,
    first_group,
    repeating,
    report,
    timed,
    until,
)

CHECKOUT = Path(__file__).resolve().parent.parent
LOST_REPLIES = "--drop-reply 0.02 --delay-reply 0.02 --duplicate-reply 0.02"
STANDARD_FAULTS = f"{LOST_REPLIES} --requests-per-minute 350"
TRANSFER = "ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
ONE_CONTRACT = """
SELECT *, {version} AS version FROM ({transfers}) WHERE token = X'{token}'"""

Functions = dict[str, str]  # The SQL of each table.


def transfers_by_token(*folders: Path) -> dict[str, Digest]:
    """The count and digest of each token's ERC-20 transfers in these logs, by DuckDB."""
    files = [str(file) for folder in folders for file in folder.iterdir()]
    query = f"""SELECT hex(address), {DIGEST} FROM read_parquet(?)
        WHERE topic0 = unhex('{TRANSFER}') AND topic2 IS NOT NULL AND topic3 IS NULL
        AND octet_length(data) = 32 GROUP BY address"""
    offline: dict[str, Any] = {
        "autoinstall_known_extensions": False,
        "enable_external_file_cache": False,
    }
    tokens: dict[str, Digest] = {}
    with duckdb.connect(config=offline) as db:
        for at in range(0, len(files), 5000):
            for token, count, digest in db.execute(query, [files[at : at + 5000]]).fetchall():
                tokens[token] = total(tokens.get(token, (0, 0)), (count, digest))
    return tokens


def total(*digests: Digest) -> Digest:
    return sum(count for count, _ in digests), sum(digest for _, digest in digests)


def transfers_in(*folders: Path) -> Digest:
    return total(*transfers_by_token(*folders).values())


def decoders() -> Functions:
    examples = [CHECKOUT / f"examples/{it}.sql" for it in ("erc20_transfers", "uniswap_v3_swaps")]
    files = [*examples, *sorted(CHECKOUT.glob("bench/dozen/*.sql"))]
    return {file.stem: file.read_text() for file in files}


def run_together(cluster: Deployment, name: str, functions: Functions, *flags: str) -> int:
    """Returns the bundles that were committed."""
    submits = []

    def one(table: str) -> Any:
        began = time.monotonic()
        run = cluster.run(functions[table], table, "--detach", *flags)["run"]
        submits.append(time.monotonic() - began)
        return cluster.call("wait", run)

    with ThreadPoolExecutor(len(functions)) as pool:
        runs = cluster.measure(name, lambda: list(pool.map(one, functions)))
    if runs:
        bundles = sum(run["counts"]["committed"] for run in runs)
        report(f"{name}.rate", bundles / cluster.seconds, "bundles/s")
        report(f"{name}.submit_worst", max(submits), "s")
        report(f"{name}.unchanged", sum(run["unchanged"] for run in runs), "bundles")
        report(f"{name}.rows_written", sum(run["rows"] for run in runs))
        report(f"{name}.workers_read", sum(run["work"]["bytes_read"] for run in runs) / MB, "MB")
        report(f"{name}.redone", sum(run["work"]["redone_ms"] for run in runs) / 1000, "s")
    return sum(run["counts"]["committed"] for run in runs or [])


def run_and_count(cluster: Deployment, name: str, functions: Functions, *flags: str) -> None:
    """Also reports what each settled bundle cost, and what the slots waited for."""

    def look() -> tuple[float, float]:
        with contextlib.suppress(OSError):
            return cluster.metric("busy_slots"), cluster.metric("commit_backlog")
        return 0.0, 0.0

    state = cluster.state_mb()
    with repeating(look, 1) as looks:
        bundles = run_together(cluster, name, functions, *flags)
    if not bundles:
        return
    for role in (*ROLES, "worker", "store"):
        report(f"{name}.each.{role}_cpu", cluster.spent[f"{role}_cpu"] * 1000 / bundles, "ms")
    for role in ROLES:
        busy = cluster.spent[f"{role}_loop_busy"]
        report(f"{name}.each.{role}_loop", busy * 1000 / bundles, "ms")
    for figure in ("store_requests", "store_writes"):
        report(f"{name}.each.{figure}", cluster.spent[figure] / bundles)
    report(f"{name}.each.state", (cluster.state_mb() - state) * MB / bundles, "B, with garbage")
    report(f"{name}.jobs_a_request", bundles / cluster.spent["catalog_requests"])
    report(f"{name}.busy_slots", statistics.mean(slots for slots, _ in looks))
    report(f"{name}.backlog_peak", int(max(backlog for _, backlog in looks)), "bundles")


def versioned(functions: Functions, number: int) -> Functions:
    """Another number changes every row, so that a rerun keeps no file."""
    return {it: f"SELECT *, {number} AS v FROM ({sql}\n)" for it, sql in functions.items()}


def tiny_source(cluster: Deployment) -> Digest:
    """Imports `logs`, and returns what a table of its transfers must hold."""
    logs = cluster.generate("chain", cluster.options.bundles, rows=cluster.options.rows)
    cluster.call("import", "logs", logs)
    expected = transfers_in(logs)
    shutil.rmtree(logs)
    return expected


def widen(file: Path, factor: int) -> None:
    """Spreads one bundle's logs over `factor` bundles."""
    logs = pq.ParquetFile(file).read(use_threads=False)
    blocks = pc.multiply(logs["block_number"], factor).cast("uint32")
    first = int(first_group(r"(\d+)_to_", file.name)) * factor
    wide = file.with_name(f"wide__logs__{first}_to_{first + 1000 * factor - 1}.parquet")
    pq.write_table(logs.set_column(0, "block_number", blocks), wide)
    file.unlink()


def wide_source(cluster: Deployment) -> Path:
    factor, rows = cluster.options.bundles_per_file, cluster.options.rows
    logs = cluster.generate("chain", cluster.options.bundles // factor, rows=rows * factor)
    if factor > 1:
        with multiprocessing.get_context("spawn").Pool(len(os.sched_getaffinity(0))) as pool:
            pool.starmap(widen, [(file, factor) for file in logs.iterdir()])
    return logs


def import_in_parts(cluster: Deployment, logs: Path, files_at_once: int = 140_000) -> None:
    """The body of one import may have 128 MiB."""
    files = sorted(logs.iterdir())
    for start in range(0, len(files), files_at_once):
        part = logs.parent / f"part-{start}"
        part.mkdir()
        for file in files[start : start + files_at_once]:
            file.rename(part / file.name)
        cluster.call("import", "logs", part, *["--append"] * bool(start))
        shutil.rmtree(part)


def reruns(options: Options) -> None:
    """The dozen as reruns through a distant store: with the request limit, without, unchanged."""
    with Deployment(options) as cluster:
        expected, fixed = tiny_source(cluster), decoders()
        run_and_count(cluster, "reruns.first", versioned(fixed, 0))
        cluster.move_store_away()
        passes = {"choked": (STANDARD_FAULTS, 1), "free": (LOST_REPLIES, 2)}
        for name, (faults, number) in {**passes, "unchanged": passes["free"]}.items():
            cluster.call("faults", *faults.split())
            run_and_count(cluster, f"reruns.{name}", versioned(fixed, number))
            cluster.check(f"reruns.{name}", f"erc20_transfers WHERE v = {number}", expected)
        cluster.check("reruns", "erc20_ledger WHERE v = 2", expected)


class StateApart(Deployment):
    state_ms = 3


def sample(cluster: Deployment, urls: list[str], began: float) -> dict[str, float]:
    """The leaders' metrics, each under its role and its name."""
    found = {"time": time.monotonic() - began}
    for role, url in zip(ROLES, urls, strict=True):
        lines = re.findall(r"(?m)^rebundle_(\S+) (\S+)$", cluster.get(f"{url}/metrics").decode())
        found |= {f"{role}.{name}": float(value) for name, value in lines}
    return found


def report_allowance(name: str, samples: list[dict[str, float]], per_minute: int) -> None:
    """Prints each second, and reports when the catalog had turns to spare."""
    stages = ("recording", "looking", "waiting", "sent")
    print(f"second requests {' '.join(stages)} unresolved window slots catalog_writes")
    unused = []
    for before, now in itertools.pairwise(samples):
        took = {key: value - before.get(key, 0) for key, value in now.items()}
        requests = took["catalog.catalog_requests_total"]
        unused.append(took["time"] * per_minute / 60 - requests)
        levels = [f'commits_under_way{{stage="{it}"}}' for it in stages]
        levels += ["unresolved_bundles", "catalog_window", "busy_slots"]
        row = [now["time"], requests, *(now.get(f"scheduler.{it}", 0) for it in levels)]
        print(*(f"{it:7.0f}" for it in [*row, took["catalog.state_write_seconds_count"]]))
    edge = min(10, len(unused) // 3)
    parts = {"first": unused[:edge], "middle": unused[edge:-edge], "last": unused[-edge:]}
    for part, turns in parts.items():
        report(f"{name}.unused_turns.{part}", sum(turns), f"in {len(turns)} s")
    for key, value in samples[-1].items():
        if re.search("rare_paths|refused", key) and (count := value - samples[0].get(key, 0)):
            report(f"{name}.{re.sub(r'[.].*=|[^a-zA-Z_.]', '.', key).strip('.')}", int(count))


def tail(options: Options) -> None:
    """Choked reruns of the dozen, second by second, while the data store has a long tail."""
    with StateApart(options) as cluster:
        expected, fixed = tiny_source(cluster), decoders()
        run_together(cluster, "tail.first", versioned(fixed, 0))
        cluster.move_store_away(options.typical_ms, late_share=options.late_share)
        limit = options.requests_per_minute
        cluster.call("faults", *LOST_REPLIES.split(), f"--requests-per-minute={limit}")
        urls, began = [cluster.urls[cluster.active(role)] for role in ROLES], time.monotonic()
        with repeating(lambda: sample(cluster, urls, began), 1) as samples:
            run_and_count(cluster, "tail.choked", versioned(fixed, 1))
        report_allowance("tail.choked", samples, limit)
        cluster.move_store_away(0)
        cluster.check("tail.choked", "erc20_transfers WHERE v = 1", expected)


class Contracts:
    """Tables that each decode one token's transfers, so that most of their bundles are empty."""

    def __init__(self, cluster: Deployment) -> None:
        options, logs = cluster.options, wide_source(cluster)
        self.cluster = cluster
        self.expected = transfers_by_token(logs)
        wanted = options.bundles * options.matches
        nearest = sorted(self.expected, key=lambda it: abs(self.expected[it][0] - wanted))
        self.tokens = {f"c{n}": token for n, token in enumerate(nearest[: options.tables])}
        report("contracts.source", sum(it.stat().st_size for it in logs.iterdir()) / MB, "MB")
        report("contracts.import", timed(lambda: import_in_parts(cluster, logs)), "s")
        shutil.rmtree(logs)

    def functions(self, version: int) -> Functions:
        transfers = TRANSFERS.format(source="logs")
        return {
            table: ONE_CONTRACT.format(version=version, transfers=transfers, token=token)
            for table, token in self.tokens.items()
        }

    def submit(self, version: int) -> list[str]:
        """Returns the runs' IDs."""

        def one(table: str, sql: str) -> str:
            return str(self.cluster.run(sql, table, "--detach")["run"])

        functions = self.functions(version)
        with ThreadPoolExecutor(len(functions)) as pool:
            return list(pool.map(one, functions, functions.values()))

    def check(self, name: str, version: int) -> None:
        def is_right(table: str) -> bool:
            found = self.cluster.digest(f"{table} WHERE version = {version}")
            return found == self.expected[self.tokens[table]] == self.cluster.digest(table)

        with ThreadPoolExecutor(4) as pool:
            verdicts = zip(self.tokens, pool.map(is_right, self.tokens), strict=True)
            wrong = [table for table, right in verdicts if not right]
        report(
            f"{name}.rows", f"WRONG: {wrong}" if wrong else f"right in {len(self.tokens)} tables"
        )


def committed(cluster: Deployment, runs: list[str]) -> int:
    return sum(it["counts"]["committed"] for it in cluster.call("runs") if it["run"] in runs)


def busy(options: Options) -> None:
    """A busy day on real workers: many reruns with mostly empty outputs, and takeovers at peak."""
    with Deployment(options) as cluster:
        tables = Contracts(cluster)
        run_and_count(cluster, "busy.first", tables.functions(0))
        files = sum(cluster.call("table", it)["files"] for it in tables.tokens)
        report("busy.files_a_bundle", files / options.bundles / len(tables.tokens))
        cluster.move_store_away()
        cluster.call("faults", *LOST_REPLIES.split())
        run_and_count(cluster, "busy.rerun", tables.functions(1))
        report("busy.state", cluster.state_mb(), "MB")
        tables.check("busy.rerun", 1)
        if options.no_takeovers:
            return
        runs = tables.submit(2)
        everything = options.bundles * len(runs)

        def reach(count: int) -> None:
            until(lambda: committed(cluster, runs) >= min(count, everything), options.limit, 0.2)

        for role in reversed(ROLES):
            reach(committed(cluster, runs) + everything // 10)
            victim, began = cluster.active(role), time.monotonic()
            cluster.kill(victim)
            cluster.active(role)
            reach(until(lambda: committed(cluster, runs)) + 4000)
            report(f"busy.{role}_takeover", time.monotonic() - began, "s until 4,000 more commits")
            cluster.start(victim)
        for run in runs:
            cluster.call("wait", run)
        tables.check("busy.after_takeovers", 2)


@contextlib.contextmanager
def stuttering(processes: Callable[[], list[psutil.Process]], share: float) -> Iterator[None]:
    """The processes run for only this share of each half second."""

    def send(number: int) -> None:
        for process in processes():
            with contextlib.suppress(psutil.Error):
                process.send_signal(number)

    def once() -> None:
        send(signal.SIGSTOP)
        time.sleep(0.5 * (1 - share))
        send(signal.SIGCONT)

    with repeating(once, 0.5 * share):
        yield


def gray(options: Options) -> None:
    """Reruns of the dozen with a slow worker, a slow prefix, slow lookups, half the workers."""
    with Deployment(options, proxied=["catalog", "worker"]) as cluster:
        expected, fixed = tiny_source(cluster), decoders()
        versions = iter(range(10))

        def rerun(name: str) -> None:
            number = next(versions)
            run_and_count(cluster, f"gray.{name}", versioned(fixed, number))
            cluster.check(f"gray.{name}", f"erc20_transfers WHERE v = {number}", expected)

        def delay(requests: str | None, seconds: float) -> None:
            for proxy in cluster.proxies.values():
                proxy.slow, proxy.delay = requests, seconds

        rerun("first")
        rerun("calm")
        calm = cluster.seconds
        with stuttering(lambda: cluster.processes(cluster.workers[0]), 0.02):
            rerun("slow_worker")
        delay("HEAD .*tables/[^/]+/3/", options.slow_seconds)
        rerun("slow_prefix")
        delay("HEAD .*tables/.*/data/", options.lookup_seconds)
        rerun("slow_lookups")
        delay(None, 0)
        threading.Timer(calm / 3, cluster.kill, cluster.workers[::2]).start()
        rerun("halved")


def idle(options: Options) -> None:
    """A small run on a cluster that has nothing else to do, through a distant store."""
    with Deployment(options) as cluster:
        cluster.move_store_away()
        waits = [cluster.small_run() for _ in range(12)]
        report("idle.small_run_median", statistics.median(waits), "s")
        report("idle.small_run_worst", max(waits), "s")


def main() -> None:
    steps = {it.__name__: it for it in (busy, reruns, tail, gray, idle)}
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:<10}{step.__doc__}" for name, step in steps.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("steps", nargs="+", choices=steps)
    add("--bundles", type=int, default=4200, help="in the source")
    add("--json", type=Path, metavar="FILE", help="also write the figures there")
    add("--binary", default="rebundle")
    add("--no-takeovers", action="store_true", help="busy: leave out the last pass")
    add("--bundles-per-file", type=int, default=1, help="busy: for a quicker import")
    add("--tables", type=int, default=100, help="busy: each decodes one contract")
    add("--matches", type=float, default=0.03, help="busy: a table's mean rows a bundle")
    add("--rows", type=int, default=TINY_ROWS, help="logs in each of those, on average")
    add("--workers", type=int, default=4)
    add("--store-delay-ms", type=int, default=0, help="added to every request to the store")
    add("--slow-seconds", type=float, default=10, help="gray: one prefix's delay")
    add("--lookup-seconds", type=float, default=0.7, help="gray: the delay of every lookup")
    add("--typical-ms", type=int, default=90, help="tail: what a request to the store takes")
    add(
        "--late-share", type=float, default=0.01, help="tail: of those, the part that takes seconds"
    )
    add("--requests-per-minute", type=int, default=350, help="tail: the catalog's limit")
    add("--limit", type=int, default=900, help="seconds after which a command is given up")
    options = parser.parse_args()
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(130))
    try:
        for name in options.steps:
            steps[name](options)
    finally:
        if options.json:
            options.json.write_text(json.dumps(FIGURES, indent=1) + "\n")
    sys.exit(any(str(it["value"]).startswith("WRONG") for it in FIGURES.values()))


if __name__ == "__main__":
    main()
