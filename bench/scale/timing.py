"""Runs functions at once, and reports how long they took and how their commits came in."""

import argparse
import json
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Any

from cluster import Cluster

SMALL_RUN_PAUSE_S = 8
PROGRESS_PAUSE_S = 0.5


def with_bug(sql: str) -> str:
    """Keeps one block in fifty, so that every bundle has old rows and they take little room."""
    return f"SELECT * FROM (\n{sql}\n) WHERE block_number % 50 = 0"


def small_runs(cluster: Cluster, options: argparse.Namespace, ended: Event) -> list[float]:
    """The seconds that the first function takes over a few blocks, again and again."""
    seconds: list[float] = []
    while options.small and not ended.wait(SMALL_RUN_PAUSE_S):
        table, function = f"small_{uuid.uuid4().hex}", str(options.functions[0])
        began = time.monotonic()
        blocks = ["--blocks", options.small, "--namespace", options.namespace]
        cluster.command("run", function, "--into", table, *blocks)
        seconds.append(round(time.monotonic() - began, 2))
    return seconds


def progress(cluster: Cluster, prefix: str, ended: Event) -> list[tuple[float, int]]:
    """How many bundles the runs with such IDs had committed, after so many seconds."""
    samples: list[tuple[float, int]] = []
    began = time.monotonic()
    while not ended.wait(PROGRESS_PAUSE_S):
        runs = [run for run in cluster.command("runs") if run["run"].startswith(prefix)]
        committed = sum(run["counts"]["committed"] for run in runs)
        samples.append((round(time.monotonic() - began, 1), committed))
    return samples


def run(cluster: Cluster, options: argparse.Namespace) -> None:
    prefix = uuid.uuid4().hex[:8]
    common = ["--namespace", options.namespace, *["--allow-shrink"] * options.with_bug]
    common += ["--blocks", options.blocks] if options.blocks else []

    def one(function: Path) -> Any:
        table, text = f"{options.tag}_{function.stem}", function.read_text()
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, function.name)
            file.write_text(with_bug(text) if options.with_bug else text)
            named = ["--into", table, "--id", f"{prefix}_{function.stem}"]
            return cluster.command("run", str(file), *named, *common)

    ended = Event()
    with ThreadPoolExecutor(len(options.functions) + 2) as analysts:
        watching = analysts.submit(progress, cluster, prefix, ended)
        small = analysts.submit(small_runs, cluster, options, ended)
        began = time.monotonic()
        try:
            runs = list(analysts.map(one, options.functions))
        finally:
            ended.set()
        seconds = time.monotonic() - began
    report = {"tag": options.tag, "seconds": round(seconds, 2), "small_seconds": small.result()}
    report["jobs"] = sum(run["counts"]["committed"] for run in runs)
    report["seconds_to_percent"] = {
        percent: next(
            (at for at, done in watching.result() if done * 100 >= percent * report["jobs"]),
            report["seconds"],
        )
        for percent in [5, 25, 50, 75, 95, 99]
    }
    report["rows"] = sum(run["rows"] for run in runs)
    for field in ["slot_ms", "redone_ms", "bytes_read", "bytes_written", "ever_unresolved"]:
        report[field] = sum(run["work"][field] for run in runs)
    report["longest_unresolved_ms"] = max(run["work"]["longest_unresolved_ms"] for run in runs)
    print(json.dumps(report))
