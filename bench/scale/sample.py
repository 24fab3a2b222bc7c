"""Prints what this machine is doing, as a line of JSON a second, until it is ended.

account.py turns the lines of all machines into a table of where a run's time went.
"""

import argparse
import contextlib
import json
import os
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512


def rows(file: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(file).read_text().splitlines()]


def machine() -> dict[str, float]:
    """Counters since boot, of the busiest network interface and disk. Times are in seconds."""
    ticks = rows("/proc/stat")[0][1:]
    links = [row for row in rows("/proc/net/dev")[2:] if row[0] != "lo"]
    link = max(links, key=lambda row: int(row[1]) + int(row[9]))
    disk = max(rows("/proc/diskstats"), key=lambda row: int(row[5]) + int(row[9]))
    return {state: int(it) / TICKS for state, it in zip(CPU_STATES, ticks, strict=False)} | {
        "received": int(link[1]),
        "sent": int(link[9]),
        "disk_read": int(disk[5]) * SECTOR_BYTES,
        "disk_written": int(disk[9]) * SECTOR_BYTES,
        "disk_busy": int(disk[12]) / 1000,
    }


class Programs:
    """Adds up CPU seconds by program, so that a process which ends takes none with it."""

    def __init__(self) -> None:
        self.last: dict[tuple[str, str], float] = {}
        self.sums: Counter[str] = Counter()

    def add(self, name: str, pid: str, seconds: float) -> None:
        self.sums[name] += round(1000 * (seconds - self.last.get((name, pid), 0)))
        self.last[name, pid] = seconds

    def sample(self) -> dict[str, float]:
        for folder in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError, IndexError):
                words = (folder / "cmdline").read_text().split("\0")
                name = Path(words[0]).name or "kernel"
                name = words[1] if name == "rebundle" else name
                fields = (folder / "stat").read_text().rpartition(")")[2].split()
                self.add(name, folder.name, (int(fields[11]) + int(fields[12])) / TICKS)
                if name == "slot":
                    self.add_function(folder)
        return {name: it / 1000 for name, it in self.sums.items() if it >= 1000}

    def add_function(self, slot: Path) -> None:
        """The busiest thread runs the functions: its time on a core, and its wait for one."""
        threads = [file.read_text().split() for file in slot.glob("task/*/schedstat")]
        running, waiting, _ = max([int(it) / 1e9 for it in thread] for thread in threads)
        self.add("function_running", slot.name, running)
        self.add("function_queued", slot.name, waiting)


def metrics(url: str, token: str) -> dict[str, float]:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request, timeout=0.8) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("rebundle_"))
    return {name.removeprefix("rebundle_"): float(value) for name, value in pairs}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", help="worker, store, scheduler, catalog or any other word")
    parser.add_argument("--metrics", metavar="URL", help="of this machine's node")
    parser.add_argument("--cluster", type=Path, default=os.environ.get("REBUNDLE_CLUSTER"))
    options = parser.parse_args()
    token = json.loads(options.cluster.read_text())["token"] if options.metrics else ""
    programs = Programs()
    while True:
        line = {"role": options.role, "at": round(time.time(), 2), "cores": os.cpu_count()}
        line |= {"machine": machine(), "programs": programs.sample()}
        line["metrics"] = metrics(options.metrics, token) if options.metrics else {}
        print(json.dumps(line, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
