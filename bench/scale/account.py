"""Says where a run's time went, from its report and every machine's lines of sample.py."""

import argparse
import gzip
import json
import statistics
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

BUSY = ["user", "nice", "system", "irq", "softirq"]
# A machine has finished a phase with this share of its bytes. Heartbeats and small runs go on.
FINISHED = 0.99


@dataclass
class Machine:
    """Its samples during the run, each with the seconds since the first submit under `at`."""

    name: str
    samples: list[dict[str, Any]]

    @classmethod
    def read(cls, file: Path, began: float, seconds: float) -> "Machine":
        text = gzip.decompress(file.read_bytes()).decode()
        samples = [json.loads(line) for line in text.splitlines() if line.endswith("}}")]
        shifted = [it | {"at": it["at"] - began} for it in samples]
        return cls(file.stem, [it for it in shifted if -1 <= it["at"] <= seconds + 1])

    @property
    def role(self) -> str:
        return str(self.samples[0]["role"])

    def until(self, end: float) -> "Machine":
        return Machine(self.name, [it for it in self.samples if it["at"] <= end])

    def gain(self, group: str, *names: str) -> float:
        """How much those counters rose. One that falls has started again."""
        steps = (
            after[group].get(name, 0) - before[group].get(name, 0)
            for before, after in pairwise(it for it in self.samples if it[group])
            for name in names
        )
        return float(sum(step for step in steps if step > 0))

    def area(self, gauge: str) -> float:
        pairs = pairwise(self.samples)
        return float(sum(b["metrics"].get(gauge, 0) * (b["at"] - a["at"]) for a, b in pairs))

    def seconds(self) -> float:
        return float(self.samples[-1]["at"] - self.samples[0]["at"])

    def core_seconds(self) -> float:
        return float(self.samples[0]["cores"] * self.seconds())

    def finished(self, group: str, name: str) -> float:
        first = self.samples[0][group].get(name, 0)
        goal = first + FINISHED * (self.samples[-1][group].get(name, 0) - first)
        return float(next(it["at"] for it in self.samples if it[group].get(name, 0) >= goal))


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def table(head: list[str], rows: Iterable[list[str]]) -> None:
    for row in [head, ["---"] + ["--:"] * (len(head) - 1), *rows]:
        print("|", " | ".join(row), "|")
    print()


def phases(report: dict[str, Any], workers: list[Machine]) -> None:
    counters = {
        "Workers read": ("machine", "received"),
        "Workers compute": ("programs", "slot"),
        "Workers upload": ("machine", "sent"),
    }
    ends = {name: [it.finished(*counter) for it in workers] for name, counter in counters.items()}
    ends["Runs return"] = report["run_seconds"]
    rows = {name: [quantile(at, it) for it in (0.5, 0.9, 1)] for name, at in ends.items()}
    percent = report["seconds_to_percent"]
    rows["Bundles are settled"] = [percent["50"], percent["90"], report["seconds"]]
    table(
        ["Phase, s", "Half", "90%", "Last"],
        ([name, *(f"{it:.0f}" for it in at)] for name, at in rows.items()),
    )


def requests(report: dict[str, Any]) -> None:
    table(
        ["Request, s", "Count", "Typical", "Slowest 1%"],
        (
            [name, str(len(took)), *(f"{quantile(took, it):.2f}" for it in (0.5, 0.99))]
            for name, took in report["requests"].items()
            if took
        ),
    )


def slots(workers: list[Machine]) -> None:
    def total(name: str) -> float:
        return sum(it.gain("programs", name) for it in workers)

    every, busy = (
        sum(it.area(f"worker_{gauge}") for it in workers) for gauge in ["slots", "busy_slots"]
    )
    shares = {
        "Computing": total("function_running"),
        "Waiting for a core": total("function_queued"),
        "Waiting for the store": busy - total("function_running") - total("function_queued"),
        "Without a task": every - busy,
    }
    table(["Slots", "Share"], ([name, f"{it / every:.0%}"] for name, it in shares.items()))


def cores(machines: list[Machine]) -> None:
    rows = []
    for role in sorted({it.role for it in machines}):
        group = [it for it in machines if it.role == role]
        every, seconds = sum(it.core_seconds() for it in group), group[0].seconds()
        programs: Counter[str] = Counter()
        for it in group:
            names = [name for name in it.samples[-1]["programs"] if "function_" not in name]
            programs.update({name: round(it.gain("programs", name)) for name in names})
        states = [BUSY, ["iowait"], ["steal"], ["idle"]]
        shares = [sum(it.gain("machine", *names) for it in group) / every for names in states]
        shares.append(max(it.gain("machine", *BUSY, "steal") / it.core_seconds() for it in group))
        counters = ["received", "sent", "disk_read", "disk_written"]
        moved = [sum(it.gain("machine", name) for it in group) / seconds for name in counters]
        top = (f"{name} {spent / every:.0%}" for name, spent in programs.most_common(3))
        rates = (f"{it / 1e9:.2f}" for it in moved)
        rows.append(
            [f"{len(group)} {role}", *(f"{it:.0%}" for it in shares), *rates, ", ".join(top)]
        )
    times = ["Busy", "On disk", "Stolen", "Idle", "Busiest"]
    table(["Cores", *times, "GB/s in", "Out", "Disk read", "Written", "Programs"], rows)


def stragglers(workers: list[Machine]) -> None:
    def row(machine: Machine) -> list[float]:
        return [
            machine.finished("programs", "slot"),
            machine.gain("machine", "received") / 1e9,
            machine.gain("programs", "slot"),
            machine.gain("machine", "steal"),
        ]

    rows = sorted(map(row, workers), reverse=True)
    named = {f"Last but {n}" if n else "Last": it for n, it in enumerate(rows[:3])}
    named["Median"] = [statistics.median(column) for column in zip(*rows, strict=True)]
    table(
        ["Worker", "Done, s", "Read, GB", "CPU s", "Stolen s"],
        ([name, *(f"{it:.0f}" for it in values)] for name, values in named.items()),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="what `main.py run` printed")
    parser.add_argument("samples", type=Path, nargs="+", help="a gzipped file for each machine")
    options = parser.parse_args()
    report = json.loads(options.report.read_text())
    read = (Machine.read(it, report["began"], report["seconds"]) for it in options.samples)
    machines = [it for it in read if len(it.samples) > 2]
    workers = [it for it in machines if it.role == "worker"]
    phases(report, workers)
    requests(report)
    end = report["seconds_to_percent"]["90"]
    print(f"Until 90% of the bundles were settled, at {end} s:\n")
    slots([it.until(end) for it in workers])
    waits = Counter(it for at, _, reasons in report["progress"] if at <= end for it in reasons)
    table(["Runs wait for", "Share"], ([it, f"{n / waits.total():.0%}"] for it, n in waits.items()))
    cores([it.until(end) for it in machines])
    stragglers(workers)
    restarts = sum(it.gain("metrics", "worker_slot_restarts_total") for it in workers)
    print(f"Slots killed: {restarts:.0f}")


if __name__ == "__main__":
    main()
