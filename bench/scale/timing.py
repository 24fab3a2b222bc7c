"""Runs functions at once, and reports how long they took and how their commits came in."""

import argparse
import contextlib
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import CalledProcessError
from threading import Event
from typing import Any

from cluster import Cluster

SMALL_RUN_PAUSE_S = 8
PROGRESS_PAUSE_S = 0.5
PRINTED_EVERY = 10
PROBE_BYTES = 1 << 20

Request = tuple[Callable[[], object], float]
"""What to do, and how long to pause before each time."""


def with_bug(sql: str) -> str:
    """Keeps one block in fifty, so that every bundle has old rows and they take little room."""
    return f"SELECT * FROM (\n{sql}\n) WHERE block_number % 50 = 0"


def timed(action: Callable[[], object], pause: float, ended: Event) -> list[float]:
    """The seconds that it takes, again and again. A try that fails counts until one succeeds."""
    seconds: list[float] = []
    while not ended.wait(pause):
        began = time.monotonic()
        while not ended.is_set():
            with contextlib.suppress(CalledProcessError, SystemExit):
                action()
                break
        seconds.append(round(time.monotonic() - began, 2))
    return seconds


def bystanders(cluster: Cluster, options: argparse.Namespace) -> dict[str, Request]:
    """What other users ask for meanwhile."""

    def small_run() -> None:
        blocks = ["--blocks", options.small, "--namespace", options.namespace]
        table = f"small_{uuid.uuid4().hex}"
        cluster.command("run", str(options.functions[0]), "--into", table, *blocks)

    def upload() -> None:
        cluster.bucket.write(f"probes/{uuid.uuid4()}", bytes(PROBE_BYTES))

    return {
        "Listing the runs": (lambda: cluster.command("runs"), PROGRESS_PAUSE_S),
        "Uploading 1 MiB with curl": (upload, PROGRESS_PAUSE_S),
    } | ({"A small run": (small_run, SMALL_RUN_PAUSE_S)} if options.small else {})


def progress(cluster: Cluster, prefix: str, ended: Event) -> list[tuple[float, int, list[str]]]:
    """After so many seconds, what the runs with such IDs had committed, and what each waited for."""
    samples: list[tuple[float, int, list[str]]] = []
    began = time.monotonic()
    while not ended.wait(PROGRESS_PAUSE_S):
        try:
            runs = [run for run in cluster.command("runs") if run["run"].startswith(prefix)]
        except SystemExit:  # No scheduler is active.
            continue
        committed = sum(run["counts"]["committed"] for run in runs)
        waits = [run["waiting_for"] or "nothing" for run in runs if not run["ended_at"]]
        samples.append((round(time.monotonic() - began, 1), committed, waits))
        if len(samples) % PRINTED_EVERY == 0:
            print(samples[-1][0], committed, *sorted(set(waits)), file=sys.stderr, flush=True)
    return samples


def run(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    prefix = uuid.uuid4().hex[:8]
    common = ["--namespace", options.namespace, *["--allow-shrink"] * options.with_bug]
    common += ["--blocks", options.blocks] if options.blocks else []

    def one(function: Path) -> Any:
        table, text = f"{options.tag}_{function.stem}", function.read_text()
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, function.name)
            file.write_text(with_bug(text) if options.with_bug else text)
            named = ["--into", table, "--id", f"{prefix}_{function.stem}"]
            status = cluster.command("run", str(file), *named, *common)
        return status | {"returned": time.monotonic()}

    ended, others = Event(), bystanders(cluster, options)
    with ThreadPoolExecutor(len(options.functions) + len(others) + 1) as analysts:
        watching = analysts.submit(progress, cluster, prefix, ended)
        requests = {name: analysts.submit(timed, *it, ended) for name, it in others.items()}
        began, report = time.monotonic(), {"tag": options.tag, "began": time.time()}
        try:
            runs = list(analysts.map(one, options.functions))
        finally:
            ended.set()
        report["seconds"] = round(time.monotonic() - began, 2)
    report["run_seconds"] = [round(run["returned"] - began, 1) for run in runs]
    report["jobs"] = sum(run["counts"]["committed"] for run in runs)
    report["seconds_to_percent"] = {
        percent: next(
            (at for at, done, _ in watching.result() if done * 100 >= percent * report["jobs"]),
            report["seconds"],
        )
        for percent in [5, 25, 50, 75, 90, 95, 99]
    }
    report["rows"] = sum(run["rows"] for run in runs)
    for field in ["slot_ms", "redone_ms", "bytes_read", "bytes_written", "ever_unresolved"]:
        report[field] = sum(run["work"][field] for run in runs)
    report["longest_unresolved_ms"] = max(run["work"]["longest_unresolved_ms"] for run in runs)
    report["requests"] = {name: it.result() for name, it in requests.items()}
    return report | {"progress": watching.result()}
