"""Times an apply with nothing to do, one of many changed models, and the switch of a stage.

Usage: bench/run projects [--cases idle changed switch] [--binary FILE]
"""

import argparse
import contextlib
import json
import os
import random
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from cluster import Cluster, running
from work import ROOT


def timed(action: Callable[[], object]) -> float:
    began = time.monotonic()
    action()
    return round(time.monotonic() - began, 2)


def import_source(cluster: Cluster, folder: Path, bundles: int, filled: int, rows: int) -> None:
    """Of its `bundles`, so many are `filled` with `rows`. Files without rows cover the others."""
    folder.mkdir()
    step = bundles // filled * 1000
    for start in range(0, step * filled, step):
        blocks = pa.array([start + row * 1000 // rows for row in range(rows)], pa.int64())
        table = pa.table({"block_number": blocks, "n": pa.array(range(rows), pa.int64())})
        pq.write_table(table, folder / f"logs__{start}_to_{start + 999}.parquet")
        if step > 1000:
            pq.write_table(
                table[:0], folder / f"logs__{start + 1000}_to_{start + step - 1}.parquet"
            )
    cluster.command("import", folder.name, folder)
    cluster.command("declare", folder.name, "--complete")


def write_models(folder: Path, sources: list[str], plus: int) -> list[Path]:
    """The model `m<N>` reads the Nth of the `sources`."""
    folder.mkdir(exist_ok=True)
    files = [folder / f"m{number}.sql" for number in range(len(sources))]
    for number, (file, source) in enumerate(zip(files, sources, strict=True)):
        file.write_text(f"select block_number, n + {number + plus} as n from {source}")
    return files


def require_least(cluster: Cluster, table: str, least: int) -> None:
    (row,) = json.loads(cluster.command("query", "--json", f"select min(n) as n from {table}"))
    if row["n"] != least:
        raise SystemExit(f"`{table}` begins with {row['n']}, and not with {least}")


def idle(cluster: Cluster, folder: Path, options: argparse.Namespace) -> Iterator[object]:
    import_source(cluster, folder / "logs", 10, 10, 10)
    chance = random.Random(0)
    sources = [f"m{chance.randrange(it)}" if it >= 100 else "logs" for it in range(options.models)]
    write_models(folder / "p", sources, 0)
    apply = partial(cluster.command, "apply", folder / "p", "--json")
    yield {"first_apply_s": timed(apply)}
    for _ in range(options.repeats):
        yield {"idle_apply_s": timed(apply)}
    if any(it["bundles"] for it in json.loads(apply())["tables"]):
        raise SystemExit("an apply with nothing to do has computed bundles")


def changed(cluster: Cluster, folder: Path, options: argparse.Namespace) -> Iterator[object]:
    import_source(cluster, folder / "logs", 100, 100, 2000)
    cluster.wait_for_upkeep()
    sources = ["logs"] * options.tables
    apply = partial(cluster.command, "apply", folder / "p")
    write_models(folder / "p", sources, 0)
    apply()
    for turn in range(options.repeats):
        files = write_models(folder / "p", sources, 2 * turn + 1)
        runs: list[list[str | Path]] = [["run", it, "--into", it.stem] for it in files]
        submits = timed(partial(cluster.at_once, runs))
        write_models(folder / "p", sources, 2 * turn + 2)
        yield {"submits_s": submits, "apply_s": timed(apply)}
        require_least(cluster, "m0", 2 * turn + 2)


def switch(cluster: Cluster, folder: Path, options: argparse.Namespace) -> Iterator[object]:
    """Also gives the longest that another user's change has waited for the catalog meanwhile."""
    import_source(cluster, folder / "logs", options.bundles, options.filled, 10)
    for plus, stage in enumerate([[], ["--stage", "pr"]]):
        write_models(folder / "p", ["logs"] * options.tables, plus)
        yield {"build_s": timed(partial(cluster.command, "apply", folder / "p", *stage))}
    other = partial(cluster.command, "faults", "--clear")
    for verb, least in [("publish", 1), ("restore", 0)] * options.repeats:
        with ThreadPoolExecutor(1) as user:
            took = user.submit(timed, partial(cluster.command, verb, "--stage", "pr"))
            waits = [timed(other)]
            while not took.done():
                time.sleep(0.05)
                waits.append(timed(other))
        yield {f"{verb}_s": took.result(), "others_longest_wait_s": max(waits)}
        require_least(cluster, "m0", least)


def main() -> None:
    cases = {it.__name__: it for it in [idle, changed, switch]}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/rebundle")
    parser.add_argument("--models", type=int, default=1000, help="of the idle project")
    parser.add_argument("--tables", type=int, default=100, help="that change, or switch")
    parser.add_argument("--bundles", type=int, default=144_000, help="of each switched table")
    parser.add_argument("--filled", type=int, default=100, help="how many of those have a file")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    cores, up = os.sched_getaffinity(0), ["--retention", "7d", "--max-active", "128"]
    for case in options.cases:
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            cluster = stack.enter_context(running(options.binary, folder / "cluster", cores, up))
            for figures in cases[case](cluster, folder, options):
                print(case, json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
