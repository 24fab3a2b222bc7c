"""A record has one entry for each call, with the times at which it began and ended.

This holds what every load's checker shares, and proves of each that it can fail.
"""

import collections
import json
import pickle
import re
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
# The promise that it breaks, its name, and what makes it in the entries of a checker.
Forgery = tuple[str, str, Callable[[Any], object]]

NEVER = float("inf")
ENDED = ("done", "failed", "cancelled")
STATES = ("pending", "running", "committing", "unresolved", "committed", "superseded", "failed")
NO_TABLE = re.compile(r"there is no table")
GONE = re.compile(r"Path does not exist|NO_SUCH_KEY|RESOURCE_NOT_FOUND|it is gone")


def load(path: Path) -> list[Entry]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def overlap(a: Entry, b: Entry) -> bool:
    return bool(a["t0"] < b["t1"] and b["t0"] < a["t1"])


class Check:
    """Sorts a record. `judge` then fills `faults` with the broken promises and their evidence."""

    def __init__(self, record: list[Entry]) -> None:
        self.record = record
        self.ops: dict[str, list[Entry]] = collections.defaultdict(list)
        for entry in record:
            self.ops[entry["op"]].append(entry)
        self.options = self.ops["start"][0]
        self.faults: list[tuple[str, str]] = []
        self.counts: collections.Counter[str] = collections.Counter()
        # Counts that must not be 0, or the load has not reached what it is for.
        self.needs: list[str] = []

    def judge(self) -> None:
        self.counts["calls"] = sum(
            "args" in it or "http" in it or "way" in it for it in self.record
        )
        self.counts["faults"] = len(self.ops["fault"])
        for it in self.ops["exit"]:
            if not it["node"].startswith("minio") and it["code"] not in (0, 1):
                self.fault("A11", f"{it['node']} ended with {it['code']}: {it['said'][-300:]}")
        for it in self.ops["panic"]:
            self.fault("A11", f"{it['node']}: {it['said']}")
        for it in self.ops["store"]:
            if lost := set(it["live"]) - set(it["keys"]):
                self.fault("P4 L10", f"{len(lost)} current files are gone, such as {min(lost)}")
            if left := sorted(set(it["keys"]) - set(it["live"])) + it["uploads"]:
                self.fault("L11", f"gc leaves {len(left)} files and uploads, such as {left[0]}")

    def fault(self, promises: str, what: str) -> None:
        self.faults.append((promises, what))

    def aside(self, call: Entry) -> str:
        is_restarting = self.options["store"] == "minio" and any(
            it["how"] in ("kill", "term")
            and (it["node"].startswith("minio") or it["kind"] == "blackout")
            and overlap(it, call)
            for it in self.ops["fault"]
        )
        return " (a MinIO node was restarting)" * is_restarting

    def misses_a_retained_file(self, read: Entry) -> bool:
        """A restarting MinIO node can deny an object. Only pyiceberg may then give up."""
        is_pyiceberg = read["way"] in ("iceberg", "location") and read["err"].startswith(
            ("FileNotFoundError", "OSError")
        )
        is_quick = read["t1"] - read["t0"] < self.options["retention"] - 1
        return bool(GONE.search(read["err"]) and is_quick) and not (
            is_pyiceberg and self.aside(read)
        )

    def report(self) -> int:
        """Prints the verdict. Gives 1 for a broken promise, and 2 for a record that shows too little."""
        shown: collections.Counter[str] = collections.Counter()
        for promises, what in self.faults:
            shown[promises] += 1
            if shown[promises] <= 4:
                print(f"{promises}: {' '.join(what.split())[:700]}")
        for it in self.ops["harness"][:3]:
            print("the load itself failed:", it["error"])
        totals = ", ".join(f"{n} {what}" for what, n in self.counts.items())
        if shown:
            print(f"FAULT: {', '.join(f'{n} of {it}' for it, n in shown.items())} ({totals})")
            return 1
        lacking = [it for it in self.needs if not self.counts[it]]
        if self.ops["harness"] or not self.ops["store"] or lacking:
            print(f"INCOMPLETE: it has no {', '.join(lacking) or 'clean end'} ({totals})")
            return 2
        print(f"ok: {totals}")
        return 0


def forge(check: Check, forgeries: Iterable[Forgery]) -> int:
    """Each forgery of a judged record must add a finding under the promise that it breaks."""
    original, caught, missed = pickle.dumps(check.record), 0, 0
    for promise, name, make in forgeries:
        record = pickle.loads(original)
        try:
            make(type(check)(record))
        except StopIteration:
            print(f"not forged, for lack of such an entry: {name}")
            continue
        forged = type(check)(record)
        forged.judge()
        if any(promise in it.split() for it, _ in set(forged.faults) - set(check.faults)):
            caught += 1
        else:
            missed += 1
            print(f"MISSED by the checker: {promise}, {name}")
    print(f"{caught} of {caught + missed} forgeries were caught")
    return 2 if missed else 0


def first(entries: Iterable[Entry], wanted: Callable[[Entry], object] = bool) -> Entry:
    return next(it for it in entries if wanted(it))


def add(row: Any, place: int | str, amount: object = 1) -> None:
    row[place] += amount
