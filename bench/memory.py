"""Measures the peak resident memory of a worker and its children, with one 512 MiB slot.

Each case runs in SQL and in Python, at two sizes a factor of ten apart, and again while the store
is slowed to 1 MB/s. Every run gets a new worker. The full size needs about 25 GB in --scratch.
"""

import argparse
import contextlib
import json
import math
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cluster
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import throttle
from work import EXAMPLES, RELEASE, ROOT, family

FUNCTIONS = ROOT / "bench" / "hungry"
MIB = 1 << 20
SLOT_BYTES = 512 * MIB
FLAT = 1.10
SLOW_BYTES_PER_SECOND = 1e6
SAMPLE_SECONDS = 0.005
# A `--hot` bundle holds this many times `--mean-rows`.
HOT = 40


@dataclass
class Input:
    """Sources by the name that a function gives them, and how to judge its output."""

    folders: dict[str, Path]
    rows: int | None = None
    chain: list[str] | None = None


def chain(binary: Path, folder: Path, logs: int, *more: str) -> Input:
    options = ["--bundles", "1", "--hot", "1", "--mean-rows", str(logs // HOT), *more]
    subprocess.run([binary, "generate", folder, *options], check=True, stdout=sys.stderr)
    return Input({"logs": folder / "logs"}, chain=options)


def big_bundle(binary: Path, folder: Path, scale: float) -> Input:
    return chain(binary, folder, int(80e6 * scale))


def one_row_group(binary: Path, folder: Path, scale: float) -> Input:
    logs = int(30e6 * scale)
    return chain(binary, folder, logs, "--row-group-rows", str(2 * logs))


def two_hot_bundles(binary: Path, folder: Path, scale: float) -> Input:
    chain(binary, folder, int(10e6 * scale), "--transactions")
    rows = sum(pq.read_metadata(file).num_rows for file in (folder / "logs").iterdir())
    return Input({"source": folder / "logs", "transactions": folder / "transactions"}, rows)


def table(folder: Path, columns: dict[str, Any], rows_out: int) -> Input:
    folder.mkdir()
    pq.write_table(pa.table(columns), folder / "0_to_999.parquet")
    return Input({"source": folder}, rows_out)


def one_row(_: Path, folder: Path, scale: float) -> Input:
    thousands = math.ceil(2000 * scale) * 50
    return table(folder, {"block_number": [1], "thousands": [thousands]}, thousands * 1000)


def one_key(_: Path, folder: Path, scale: float) -> Input:
    rows, chance = math.ceil(math.sqrt(100e6 * scale)), random.Random(1)
    hashes = [chance.randbytes(32) for _ in range(rows)]
    return table(folder, {"block_number": [1] * rows, "key": [7] * rows, "hash": hashes}, rows**2)


CASES: dict[str, tuple[Callable[[Path, Path, float], Input], Path]] = {
    "bundle": (big_bundle, EXAMPLES / "erc20_transfers"),
    "row-group": (one_row_group, EXAMPLES / "erc20_transfers"),
    "noise": (one_row, FUNCTIONS / "noise"),
    "join": (two_hot_bundles, FUNCTIONS / "join"),
    "pairs": (one_key, FUNCTIONS / "pairs"),
}


def resident(pid: int) -> int:
    """Of a worker and its descendants, with the pages that Python processes share counted once."""
    own, mapped = 0, [0]
    for process in family([pid]):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, psutil.NoSuchProcess):
            lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()[1:]
            sizes = {line.split(":")[0]: int(line.split()[1]) << 10 for line in lines}
            if pid in (process.pid, process.ppid()):
                own += sizes.get("Rss", 0)
            elif sizes:
                own += sizes["Pss_Anon"]
                mapped.append(sizes["Rss"] - sizes["Anonymous"])
    return own + max(mapped)


@dataclass
class Outcome:
    peak: int
    rows: int
    seconds: float


@dataclass
class Bench:
    args: argparse.Namespace
    scratch: Path
    nodes: cluster.Cluster
    proxy: throttle.Throttle
    made: int = 0

    def name(self) -> str:
        self.made += 1
        return f"n{self.made}"

    def load(self, given: Input) -> str:
        """Imports the sources into a namespace of their own, which it returns."""
        space = self.name()
        for source, folder in given.folders.items():
            self.nodes.command("import", f"{space}.{source}", folder)
            shutil.rmtree(folder)
        return space

    @contextlib.contextmanager
    def worker(self, slots: int) -> Iterator[int]:
        """A new worker, which reaches the store through the proxy."""
        settings = {
            "REBUNDLE_STORE__ENDPOINT": f"http://127.0.0.1:{self.proxy.server_address[1]}",
            "REBUNDLE_WORKER__SLOTS": str(slots),
        }
        command = [self.args.binary, "worker", "--config", self.scratch / "worker.toml"]
        quiet = subprocess.DEVNULL
        with subprocess.Popen(command, env=os.environ | settings, stderr=quiet) as worker:
            try:
                yield worker.pid
            finally:
                self.proxy.bytes_per_second = None
                worker.terminate()

    def submit(self, function: Path, given: Input, space: str) -> str:
        run, text, sources = self.name(), function.read_text(), []
        for source in given.folders:
            sources += ["--from", f"{space}.{source}"]
            for word in ("FROM", "JOIN"):
                text = text.replace(f"{word} {source}", f"{word} {space}.{source}")
        file = self.scratch / function.name
        file.write_text(text)
        options = ["--id", run, "--detach", "--per-bundle"]
        self.nodes.command("run", file, "--into", run, *options, *sources)
        return run

    def measure(self, function: Path, given: Input, space: str, slowed: bool) -> Outcome:
        """A slowed run would take hours, so the store recovers after --slow-seconds."""
        with self.worker(slots=1) as worker, ThreadPoolExecutor(1) as waiter:
            self.until_workers_join()
            self.proxy.bytes_per_second = SLOW_BYTES_PER_SECOND if slowed else None
            run, began, peak = self.submit(function, given, space), time.monotonic(), 0
            waiting = waiter.submit(self.nodes.command, "wait", run)
            while not waiting.done():
                peak = max(peak, resident(worker))
                if time.monotonic() - began > self.args.slow_seconds:
                    self.proxy.bytes_per_second = None
                time.sleep(SAMPLE_SECONDS)
            waiting.result()
            seconds = time.monotonic() - began
        return Outcome(peak, self.judge(run, function, given), seconds)

    def until_workers_join(self) -> None:
        deadline = time.monotonic() + cluster.START_SECONDS
        while not any(
            node["role"] == "worker" and node["active"]
            for node in json.loads(self.nodes.command("nodes", "--json"))
        ):
            if time.monotonic() > deadline:
                raise SystemExit("the worker did not start")
            time.sleep(0.05)

    def judge(self, run: str, function: Path, given: Input) -> int:
        """A second attempt would mean a missed heartbeat, or a slot that was killed."""
        (bundle,) = json.loads(self.nodes.command("status", run, "--bundles", "--json"))["bundles"]
        if bundle["attempts"] != 1 or given.rows not in (None, bundle["rows"]):
            raise SystemExit(f"{function.name} should give {given.rows} rows at once: {bundle}")
        if given.chain:
            out = self.scratch / "out"
            self.nodes.command("export", run, out / function.stem)
            check = [self.args.tools / "corvid-check", out, function.stem, *given.chain]
            rounding = ["--allow-rounding"] if function.suffix == ".py" else []
            subprocess.run([*check, *rounding], check=True, stdout=subprocess.DEVNULL)
            shutil.rmtree(out)
        self.nodes.command("drop", run)
        self.nodes.command("gc")
        return int(bundle["rows"])

    def case(self, name: str) -> bool:
        make, stem = CASES[name]
        scales = [self.args.scale / 10, self.args.scale]
        inputs = [make(self.args.tools / "rebundle", self.scratch / self.name(), s) for s in scales]
        size = sum(file.stat().st_size for f in inputs[1].folders.values() for file in f.iterdir())
        tenth, whole = [(given, self.load(given)) for given in inputs]
        passed = True
        for language in self.args.language:
            function = stem.with_suffix(f".{language}")
            small = self.measure(function, *tenth, slowed=False)
            large = self.measure(function, *whole, slowed=False)
            slow = self.measure(function, *whole, slowed=True)
            fits = max(small.peak, large.peak, slow.peak) <= SLOT_BYTES
            flat = large.peak <= FLAT * small.peak and slow.peak <= FLAT * large.peak
            verdict = "over" if not fits else "flat" if flat else "not flat"
            cells = [
                name,
                language,
                f"{size / 1e6:,.1f}",
                f"{large.rows:,}",
                f"{large.seconds:.0f}",
            ]
            cells += [str(outcome.peak // MIB) for outcome in (small, large, slow)]
            print(f"| {' | '.join([*cells, verdict])} |", flush=True)
            passed &= fits and flat
        return passed

    def neighbour(self) -> None:
        """Times a small run in one slot while the other waits for the slowed store."""
        inputs = [one_row(self.args.binary, self.scratch / self.name(), 1)]
        inputs.append(one_key(self.args.binary, self.scratch / self.name(), 1e-6))
        large, small = [(given, self.load(given)) for given in inputs]
        with self.worker(slots=2):
            self.until_workers_join()
            self.proxy.bytes_per_second = SLOW_BYTES_PER_SECOND
            stalled = self.submit(FUNCTIONS / "noise.py", *large)
            time.sleep(self.args.slow_seconds / 2)
            began = time.monotonic()
            self.nodes.command("wait", self.submit(FUNCTIONS / "pairs.sql", *small))
            print(f"\nBeside a stalled slot, a small run took {time.monotonic() - began:.1f} s.")
            self.nodes.command("cancel", stalled)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run memory", description=__doc__)
    add, cases = parser.add_argument, [*CASES, "neighbour"]
    add("--case", nargs="+", choices=cases, default=cases)
    add("--language", nargs="+", choices=["sql", "py"], default=["sql", "py"])
    add("--scale", type=float, default=1, help="multiplies every size")
    add("--slow-seconds", type=float, default=60, help="how long the store stays slow")
    add("--binary", type=Path, default=RELEASE / "rebundle", help="the rebundle to measure")
    add("--tools", type=Path, default=RELEASE, help="holds the generator and checker to use")
    add("--scratch", type=Path, help="for data and spills; the default is the temporary folder")
    return parser.parse_args()


def main() -> None:
    args = arguments()
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.scratch)))
        folder, cores = scratch / "cluster", os.sched_getaffinity(0)
        options = ["--slots", "1", "--lease", "3s", "--python", sys.executable]
        # Only for the worker's settings: the measured workers are started from here.
        with cluster.running(args.binary.resolve(), folder, cores, options):
            shutil.copy(folder / "nodes" / "worker-1.toml", scratch / "worker.toml")
        (folder / "cluster.json").unlink(missing_ok=True)
        up = cluster.running(args.binary.resolve(), folder, cores, [*options, "--workers", "0"])
        nodes = stack.enter_context(up)
        store = urllib.parse.urlsplit(json.loads(nodes.connection.read_text())["store"]["endpoint"])
        proxy = stack.enter_context(throttle.serving(throttle.Throttle(store.port or 80)))
        bench = Bench(args, scratch, nodes, proxy)

        print("| Case | Language | MB in | Rows out | s | MiB at a tenth | MiB | MiB slowed | |")
        print("|---|---|--:|--:|--:|--:|--:|--:|---|")
        passed = [bench.case(name) for name in args.case if name in CASES]
        if "neighbour" in args.case:
            bench.neighbour()
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()
