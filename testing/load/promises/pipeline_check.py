"""Holds a record of pipeline.py against the promises.

A row names the run behind it in each table that it came through. So each bundle of a read is followed back to the
imports. On the way, the commands' times narrow down which runs may stand there, and which versions they may have read.
"""

import collections
import functools
import re
from typing import Any

import chain
from chain import SOURCE, WHOLE
from record import ENDED, NEVER, STATES, Check, Entry

# The time from which an input must be, and the refresh that says so.
Floor = tuple[float, str | None]
INPUTS = {
    table: [source] + {"priced": ["tokens"], "shares": ["counts"]}.get(table, [])
    for table, source in SOURCE.items()
}
# What the docs let stop a sound command while others are at work. The words only say which cause the
# record must have: one of those that `PipelineCheck.causes_beside` finds.
EXCUSES = {
    "run refused": {
        "a reorg": r"other forks?|another fork|different forks|earlier fork|two forks|retracted",
        "an import": r"ends at|lacks blocks",
        "a writer": r"half rewritten|is still rewriting|ends at|lacks blocks",
        "a cancel": r"cancelled before it was accepted",
    },
    "run failed": {
        "a refresh": r"a refresh has made these rows",
        "a reorg": r"has been retracted",
        "a writer": r"lack this run's change",
    },
    "rollback refused": {
        "a writer": r"is still rewriting|are due",
        "an earlier change": r"expired|was replaced|nothing to|committed no",
    },
    "rollback failed": {"a writer": r"are due here"},
    "blocked": {"a stopped run": r"is blocked|half rewritten|is unknown: run"},
    "refresh refused": {},
    "import refused": {},
    "publish refused": {
        "a writer": r"not finished writing|changed in the meantime",
        "an import": r"lacks blocks|may lack rows",
        "a reorg": r"were retracted",
    },
}
LAGS = re.compile(
    r"(?:(on an earlier fork than|may have moved to)|has fewer rows of) .*?blocks (\d+):"
)
UNWRITTEN = re.compile(r"has a gap: run `(f\d+)-\w+` has not written")
OVERTAKEN = re.compile(r"`(\S+)` was dropped, published, restored or applied after this run")
ORPHANED = re.compile(r"input was made before blocks (\d+):\d+ were retracted")
STOPPED = re.compile(r"run `(\w+)` has (?:put another function|not replaced)")


def has_extended(call: Entry) -> bool:
    """Whether a refresh has the new blocks, and waits for a rerun to do the rest."""
    return call["op"] == "refresh" and any(
        it["state"] == "extended" for it in call["out"]["tables"]
    )


def has_forked(version: Entry, block: int) -> bool:
    return bool(version["is_reorg"] and version["forks"][-1][0] <= block)


def causes_of(status: Entry) -> list[str]:
    return [it["failure"]["cause"] for it in status.get("errors", [])]


def above(table: str) -> set[str]:
    return {table}.union(*map(above, INPUTS.get(table, [])))


def reaches(call: Entry, table: str) -> bool:
    """Whether it is a refresh that may write that table."""
    return call["op"] == "refresh" and any(table in above(it) for it in call["tables"] or SOURCE)


class PipelineCheck(Check):
    def __init__(self, record: list[Entry]) -> None:
        super().__init__(record)
        self.standing, self.floor = (
            functools.cache(self.work_out_standing),
            functools.cache(self.work_out_floor),
        )
        self.calls: dict[str, list[Entry]] = collections.defaultdict(list)
        self.seen: dict[str, list[Entry]] = collections.defaultdict(list)
        for entry in record:
            if entry["op"] in ("submit", "wait", "order", "refresh", "diff", "repair"):
                self.calls[entry["run"]].append(entry)
            for status in (
                entry["out"] if isinstance(entry.get("out"), list) else [entry.get("out")]
            ):
                if status and "state" in status and "run" in status:
                    self.seen[status["run"]].append(
                        {**status, "t0": entry["t0"], "t1": entry["t1"]}
                    )
        self.final = {
            it["run"]: it["out"]
            for it in self.ops["status"]
            if it["phase"] == "final" and it["out"]
        }
        self.gather()
        self.needs = ["reads", "refreshes done"]

    def judge(self) -> None:
        super().judge()
        runs = [views[-1] for views in self.seen.values() if views and "counts" in views[-1]]
        self.counts["runs"], self.counts["imports"] = len(runs), len(self.ops["version"])
        self.counts["commits"] = sum(it["counts"]["committed"] for it in runs)
        self.counts["refreshes done"] = sum(it["code"] == 0 for it in self.ops["refresh"])
        self.counts["rollbacks"] = sum(map(len, self.undos.values()))
        for step in (self.statuses, self.exits, self.reads, self.diffs, self.upkeep):
            step()

    def done_at(self, run: str) -> float:
        return min([it["t1"] for it in self.seen[run] if it["state"] == "done"], default=NEVER)

    def gather(self) -> None:
        self.versions: dict[tuple[str, str], list[Entry]] = collections.defaultdict(list)
        self.writers: dict[tuple[str, str], list[Entry]] = collections.defaultdict(list)
        self.undos: dict[tuple[str, str], list[Entry]] = collections.defaultdict(list)
        self.refreshes: dict[tuple[str, str], list[Entry]] = collections.defaultdict(list)
        self.spec: dict[str, Entry] = {}
        for it in self.ops["version"]:
            rows = chain.imported(it)
            for before in self.versions[it["space"], it["table"]][-1:]:
                before["until"] = it["t1"]
            self.versions[it["space"], it["table"]].append(
                {"since": it["t0"], "until": NEVER, "rows": rows}
            )
        published = {it["run"]: it for it in self.ops["published"]}
        for run, calls in self.calls.items():
            spec = self.spec[run] = {
                **min(calls, key=lambda it: it["t0"]),
                "done": self.done_at(run),
            }
            if spec["op"] == "refresh" and spec["done"] < NEVER:
                for table in set().union(*map(above, spec["tables"] or SOURCE)):
                    self.refreshes[spec["space"], table].append(spec)
            if spec["op"] != "submit" or not (final := self.final.get(run)):
                continue
            resumes = [it["t1"] for it in calls if it.get("how") == "resume"]
            spec |= {
                "seq": final["seq"],
                "since": spec["t0"],
                "accepted": min(it["t1"] for it in self.seen[run]),
            }
            spec["last_order"] = max([spec["accepted"], *resumes])
            spec["wrote"] = {
                it["first_block"] // 1000 for it in final["bundles"] if it["state"] == "committed"
            }
            spec["ended"] = min(
                [
                    it["t1"]
                    for it in self.seen[run]
                    if it["state"] in ENDED and it["counts"] == final["counts"]
                ],
                default=NEVER,
            )
            if spec["kind"] == "rollback":
                self.undos[spec["space"], spec["table"]].append(spec)
            elif not spec["into"]:
                self.writers[spec["space"], spec["table"]].append(spec)
            elif run in published:
                it = published[run]
                end = it["t1"] if it["is_sure"] else NEVER
                spec |= {
                    "since": it["t0"],
                    "accepted": it["t1"],
                    "last_order": it["t1"],
                    "done": end,
                    "ended": end,
                }
                self.writers[spec["space"], spec["table"]].append(spec)

    # Statuses and exits

    def statuses(self) -> None:
        for run, views in [it for it in self.seen.items() if it[1]]:
            views.sort(key=lambda it: it["t0"])
            if views[-1]["state"] not in ENDED and views[-1]["t0"] > min(
                it["t0"] for it in self.ops["runs"] if it["phase"] != "load"
            ):
                self.fault("A11", f"{run} never ended: {views[-1]}")
            if run in self.spec and self.spec[run]["op"] == "submit" and run not in self.final:
                self.fault("P4", f"{run} had a status, and is gone")
            cancels = [
                it
                for it in self.ops["order"]
                if it["how"] == "cancel" and it["code"] not in (2, 3) and it["run"] == run
            ]
            for view in views:
                at, counts = f"{run} at {view['t0']}", view.get("counts")
                if view["t0"] > self.done_at(run) and view["state"] != "done":
                    self.fault("P4", f"{at}: {view['state']} after it was done")
                if (
                    view["state"] == "cancelled"
                    and run in self.spec
                    and not any(it["t0"] < view["t1"] for it in cancels)
                ):
                    self.fault("P3", f"{at} is cancelled, and nobody asked for that")
                if not counts:
                    if any(
                        it["t1"] < view["t0"]
                        and it["state"] in ENDED
                        and it["state"] != view["state"]
                        for it in views
                    ):
                        self.fault("P3", f"{at}: a refresh is {view['state']} after its end")
                    continue
                if counts["total"] != sum(counts[it] for it in STATES):
                    self.fault("J11", f"{at}: counts do not add up")
                if view["state"] in ENDED and counts["unresolved"] + counts["committing"]:
                    self.fault("P2", f"{at}: ended with {counts}")
                if (
                    view["state"] == "done"
                    and counts["committed"] + counts["superseded"] != counts["total"]
                ):
                    self.fault("P2", f"{at}: done with {counts}")
                if any(
                    it["t1"] < view["t0"] and it["counts"]["committed"] > counts["committed"]
                    for it in views
                ):
                    self.fault("P4", f"{at}: fewer bundles are committed than before")
                if view.get("stage") and any(
                    it["t1"] < view["t0"]
                    and it.get("stage")
                    and it["stage"]["number"] > view["stage"]["number"] + 1
                    for it in views
                ):
                    self.fault("P4", f"{at} went back to stage {view['stage']}")

    def causes_beside(self, call: Entry, until: float) -> set[str]:
        """What the record has that may have been in the way of a run or refresh, from its start until then."""
        space, t0 = call["space"], call["t0"]
        named = [call["table"]] if call["op"] == "submit" else call["tables"] or SOURCE
        tables = set().union(*map(above, named))
        fresh = min((self.fresh_since(space, it, t0) for it in tables if it in SOURCE), default=t0)
        versions = [
            it
            for it in self.ops["version"]
            if it["space"] == space
            and it["table"] in tables
            and fresh < it["t1"]
            and it["t0"] < until
        ]
        others = [
            it
            for it in self.spec.values()
            if it is not call and it.get("space") == space and it["t0"] < until
        ]
        changes = [it for it in others if it["op"] == "submit" and it["table"] in tables]
        refreshes = [it for it in others if any(reaches(it, table) for table in tables)]
        orders = [it for it in self.calls[call["run"]] if it["t0"] < until]
        found = {
            "an import": versions,
            "a reorg": [it for it in versions if it.get("is_reorg")],
            "a writer": [it for it in changes + refreshes if it["done"] > t0],
            "a stopped run": [it for it in changes if it["done"] > t0],
            "a refresh": [it for it in refreshes if it["done"] > t0],
            "an earlier change": changes,
            "a cancel": [it for it in orders if it.get("how") == "cancel"],
        }
        return {cause for cause, entries in found.items() if entries}

    def excuse(self, kind: str, text: str, what: str, causes: set[str]) -> None:
        self.counts[kind] += 1
        words = [it for cause, it in EXCUSES[kind].items() if cause in causes]
        if not any(re.search(it, " ".join(text.split())) for it in words):
            self.fault(f"A11 ({kind})", f"{what}: {text[-500:]}")

    def exits(self) -> None:
        for run, spec in self.spec.items():
            tries = [it for it in self.calls[run] if it["op"] == spec["op"]]
            what, kind = (
                f"{run} ({spec.get('kind', spec['op'])} of {spec.get('table')}) at {spec['t0']}",
                spec.get("kind"),
            )
            noun = (
                "refresh"
                if spec["op"] == "refresh"
                else "rollback"
                if kind == "rollback"
                else "run"
            )
            if tries[-1]["code"] in (2, 3) and self.seen[run]:
                self.fault(
                    "P5", f"{what} exited {tries[-1]['code']}, and exists: {tries[-1]['err']}"
                )
            elif spec["op"] == "submit" and self.may_meet_a_gap(tries[-1]):
                self.counts["runs refused for a refresh's gap"] += 1
            elif spec["op"] == "submit" and self.was_overtaken(tries[-1]):
                self.counts["runs that a publish overtook"] += 1
            elif tries[-1]["code"] == 2 and spec["op"] in ("submit", "refresh"):
                beside = self.causes_beside(spec, tries[-1]["t1"])
                self.excuse(f"{noun} refused", tries[-1]["err"], what, beside)
            elif tries[-1]["code"] == 2:
                self.fault("A11", f"{what}: {tries[-1]['err']}")
            for it in self.calls[run]:
                state = (it["out"] or {}).get("state")
                if it["code"] is None:
                    self.fault("A11", f"{what}: {it['args'][0]} did not end")
                elif (
                    it["op"] != "order"
                    and (
                        it["code"] == 0
                        and state != "done"
                        and not has_extended(it)
                        or it["code"] == 1
                        and state not in ENDED
                    )
                    or it["code"] not in range(5)
                ):
                    self.fault(
                        "J1", f"{what} exited {it['code']} in the state {state}: {it['err']}"
                    )
            causes = {
                (it["failure"]["cause"], str(it["failure"]["detail"]))
                for view in self.seen[run]
                for it in view.get("errors", [])
            }
            for cause, detail in causes:
                if spec["op"] != "submit":
                    self.fault("A11", f"{what} failed: {cause} {detail}")
                elif self.may_be_orphaned(spec, cause):
                    self.counts["failures for a reorg that a refresh had taken"] += 1
                elif spec.get("flawed") is None or not re.search("check|unique|key", cause):
                    shown = min(it["t1"] for it in self.seen[run] if cause in causes_of(it))
                    beside = self.causes_beside(spec, shown)
                    self.excuse(f"{noun} failed", f"{cause} {detail}", what, beside)
            failures = [it for it in self.seen[run] if it["state"] == "failed"]
            for view in failures[-1:] if spec["op"] == "refresh" else []:
                for why in [view["error"], *(it["blocked_by"] for it in view["tables"])]:
                    if why:
                        beside = self.causes_beside(spec, failures[0]["t1"])
                        self.excuse("blocked", why["message"], what, beside)
                    if (stopped := why and STOPPED.search(why["message"])) and self.done_at(
                        stopped[1]
                    ) < spec["t0"]:
                        self.fault(
                            "A11", f"{what} was blocked by a run that was done: {why['message']}"
                        )
            if spec.get("flawed") in spec.get("wrote", ()):
                self.fault(
                    "P8",
                    f"{what} committed bundle {spec['flawed']}, which fails a check that its table keeps",
                )
            self.counts["bundles that a check stopped"] += spec.get("flawed") is not None and any(
                re.search("check|unique|key", it[0]) for it in causes
            )
        for it in self.ops["import"] + self.ops["publish"]:
            if it["code"] not in (0, 3, 4) and not (
                it["op"] == "publish" and ("there is no table" in it["err"] or self.may_lag(it))
            ):
                is_publish = it["op"] == "publish"
                beside = self.causes_beside(self.staged(it), it["t1"]) if is_publish else set()
                self.excuse(f"{it['op']} refused", it["err"], f"{it['args']} at {it['t0']}", beside)

    def staged(self, publish: Entry) -> Entry:
        """The run that wrote its table."""
        space, name = publish["space"], publish["args"][1]
        return next(it for it in self.spec.values() if f"{space}.{it.get('into')}" == name)

    def fresh_since(self, space: str, table: str, at: float) -> float:
        """When the last refresh began that had made a table fresh by then, or 0."""
        undos = [it for name in above(table) for it in self.undos[space, name] if it["t0"] < at]
        # An undo may put back rows of any age.
        undone = max((it["ended"] for it in undos), default=0)
        refreshes = self.refreshes[space, table]
        return max((it["t0"] for it in refreshes if undone < it["t0"] < it["done"] < at), default=0)

    def may_meet_a_gap(self, submit: Entry) -> bool:
        """Whether it was refused for bundles that a refresh had yet to write, and no later one had."""
        found, space = UNWRITTEN.search(submit["err"]), submit["space"]
        if not found or submit["code"] != 2 or not (refresh := self.spec.get(found[1])):
            return False
        t0, inputs = self.spec[submit["run"]]["t0"], INPUTS[submit["table"]]
        filled = min(
            (self.fresh_since(space, it, t0) for it in inputs if it in SOURCE), default=NEVER
        )
        ended = min((it["t1"] for it in self.seen[found[1]] if it["state"] in ENDED), default=NEVER)
        return refresh["t0"] < submit["t1"] and t0 < refresh["done"] and filled < ended

    def was_overtaken(self, submit: Entry) -> bool:
        """Whether it was refused for a publish that may have come while it was on its way."""
        found = OVERTAKEN.search(submit["err"]) if submit["code"] == 2 else None
        return found is not None and any(
            found[1] == f"{it['space']}.{it['table']}"
            and it["t0"] < submit["t1"]
            and (self.spec[submit["run"]]["t0"] < it["t1"] or not it["is_sure"])
            for it in self.ops["published"]
        )

    def missed(self, run: Entry, until: float) -> list[Entry]:
        """The versions of `logs` until then that a run's input may have missed."""
        space, source, t0 = run["space"], SOURCE[run["table"]], run["t0"]
        followed_until = t0 if source == "logs" else self.fresh_since(space, source, t0)
        return [
            it
            for it in self.ops["version"]
            if (it["space"], it["table"]) == (space, "logs")
            if it["t1"] > followed_until and it["t0"] < until
        ]

    def may_be_orphaned(self, run: Entry, cause: str) -> bool:
        """Whether it failed for a reorg that it may have missed, and that a refresh beside it may have taken."""
        if not (found := ORPHANED.search(cause)):
            return False
        until = min(it["t1"] for it in self.seen[run["run"]] if cause in causes_of(it))
        return any(
            has_forked(version, int(found[1]))
            and it.get("space") == run["space"]
            and reaches(it, run["table"])
            and it["t0"] < until
            and it["done"] > max(run["t0"], version["t0"])
            for version in self.missed(run, until)
            for it in self.spec.values()
        )

    def may_lag(self, publish: Entry) -> bool:
        """Whether it was refused for the blocks of a reorg or an append that its table's input may have missed."""
        found, run = LAGS.search(publish["err"]), self.staged(publish)
        return found is not None and any(
            has_forked(it, int(found[2])) if found[1] else int(found[2]) < it["end"]
            for it in self.missed(run, publish["t1"])
        )

    # Reads

    def current(self, space: str, table: str, lo: float, hi: float) -> list[tuple[int, Any]]:
        return [
            (n, it["rows"])
            for n, it in enumerate(self.versions[space, table])
            if it["since"] <= hi and it["until"] >= lo
        ]

    def undos_of(self, spec: Entry, before: float) -> list[Entry]:
        return [
            it
            for it in self.undos[spec["space"], spec["table"]]
            if it["subject"] == spec["run"] and it["t0"] < before
        ]

    def work_out_standing(
        self, space: str, table: str, lo: float, hi: float
    ) -> tuple[list[Entry], list[Entry]]:
        """The runs that may stand at some time from `lo` to `hi`, and those that surely stand all that time."""
        may = [
            it
            for it in self.writers[space, table]
            if it["since"] <= hi and not any(undo["done"] < lo for undo in self.undos_of(it, hi))
        ]
        return may, [it for it in may if it["ended"] < lo and not self.undos_of(it, hi)]

    def work_out_floor(
        self, space: str, table: str, run: str, lo: float, hi: float, known: str | None
    ) -> Floor:
        """The time from which the input of `run`'s rows must be, and the refresh that says so. `known` is one that has ended by then."""
        orders = [
            self.spec[run]["last_order"],
            *(it["last_order"] for it in self.undos[space, table] if it["t0"] < hi),
        ]
        found = [
            (it["t0"], it["run"])
            for it in self.refreshes[space, table]
            if (it["done"] < lo or it["run"] == known) and it["t0"] > max(orders)
        ]
        return max(found, default=(self.spec[run]["t0"], None))

    def makers(
        self, space: str, table: str, bundle: int, lo: float, hi: float, known: str | None
    ) -> list[str]:
        """The runs whose function a bundle may have at some time from `lo` to `hi`."""
        may, sure = self.standing(space, table, lo, hi)
        bundle = 0 if table in WHOLE else bundle

        def is_claimed(it: Entry) -> object:
            return (
                not it["blocks"]
                and it["done"] < lo
                and self.floor(space, table, it["run"], lo, hi, known)[1]
            )

        sure = [it for it in sure if bundle in it["wrote"] or it["into"] or is_claimed(it)]

        def is_newer(a: Entry, b: Entry) -> object:
            return a["since"] > b["accepted"] if a["into"] or b["into"] else a["seq"] > b["seq"]

        may = [
            it
            for it in may
            if bundle in it["wrote"] or it["wrote"] and not it["blocks"] and bundle != it["flawed"]
        ]
        return [
            it["run"]
            for it in may
            if not any(is_newer(other, it) for other in sure if other is not it)
        ]

    def trace(
        self,
        space: str,
        table: str,
        bundle: int,
        tags: tuple[str, ...] | None,
        lo: float,
        hi: float,
        known: str | None = None,
    ) -> list[dict[str, Floor]]:
        """Each way in which a bundle may have come about: for each table on the way, the time from which its input must be."""
        if table not in SOURCE:
            return [{}]
        makers = [
            it
            for it in self.makers(space, table, bundle, lo, hi, known)
            if not tags or it == tags[-1]
        ]
        floors = {self.floor(space, table, it, lo, hi, known) for it in makers}
        return [
            {table: floor, **rest}
            for floor in sorted(floors, key=lambda it: it[0])[:1]
            for rest in self.trace(
                space, SOURCE[table], bundle, tags and tags[:-1], floor[0], hi, floor[1]
            )
        ]

    def fitting(self, read: Entry, bundle: int, made: str | None, got: Any) -> set[int] | str:
        """The versions of `logs` from which a bundle may have got these sums, or else what is wrong."""
        space, table, hi = read["space"], read["table"], read["t1"]
        if not (
            ways := self.trace(
                space, table, bundle, tuple(made.split("/")) if made else None, read["t0"], hi
            )
        ):
            return f"has the rows of {made}, which cannot stand there"
        floors = ways[0]
        lo = next((it[0] for name, it in floors.items() if SOURCE[name] == "logs"), read["t0"])
        sides: list[dict[int, int]] = [{}]
        if "priced" in floors:
            sides = [rows for _, rows in self.current(space, "tokens", floors["priced"][0], hi)]
        elif table == "shares":
            counts = self.trace(
                space, "counts", 0, None, floors["shares"][0], hi, floors["shares"][1]
            )[0]
            sides = [
                rows.counts for _, rows in self.current(space, "logs", counts["counts"][0], hi)
            ]

        if found := {
            n
            for n, rows in self.current(space, "logs", lo, hi)
            if rows.gives(table, bundle, got, sides)
        }:
            return found
        every = [it["rows"] for it in self.versions[space, "tokens"]] + [
            it["rows"].counts for it in self.versions[space, "logs"]
        ]
        older = [
            n
            for n, rows in self.current(space, "logs", 0, hi)
            if rows.gives(table, bundle, got, [{}, *every])
        ]
        due = [n for n, _ in self.current(space, "logs", lo, hi)]
        return (
            f"is stale: {made} {got} fits the versions {older}, and due are {due}, by {floors}"
            if older
            else f"has {made} {got}, which no version gives"
        )

    def reads(self) -> None:
        newest: dict[tuple[str, str, int], list[Any]] = collections.defaultdict(list)
        for read in sorted(self.ops["read"], key=lambda it: it["t0"]):
            space, table, lo, hi = (read[it] for it in ("space", "table", "t0", "t1"))
            at = f"{space}.{table} at {lo} by {read['way']}"
            if read["rows"] is None:
                self.failed_read(read, at)
                continue
            self.counts["reads"] += 1
            self.counts["bundles read"] += len(read["rows"])
            found = {row[0]: (row[1], tuple(row[2:])) for row in read["rows"]}
            if (
                len(found) < len(read["rows"])
                or table in WHOLE
                and len({it[0].split("/")[-1] for it in found.values()}) != 1
            ):
                self.fault("P1 P6", f"{at} mixes runs: {sorted({row[1] for row in read['rows']})}")
            elif table in ("tokens", "counts"):
                got, ways = (
                    {k: sums[1] if sums[0] == 1 else None for k, (_, sums) in found.items()},
                    self.trace(space, table, 0, None, lo, hi),
                )
                due = (
                    self.current(space, "tokens", lo, hi)
                    if table == "tokens"
                    else self.current(space, "logs", ways[0][table][0], hi)
                )
                if not any(
                    got
                    == (rows if table == "tokens" else {k: n for k, n in rows.counts.items() if n})
                    for _, rows in due
                ):
                    self.fault(
                        "P6 P7", f"{at} has the rows of none of the versions {[n for n, _ in due]}"
                    )
            else:
                verdicts = {
                    b: self.fitting(read, b, *found.get(b, (None, None)))
                    for b in range(max([*found, chain.BUNDLES]) + 4)
                }
                for bundle, why in [(b, it) for b, it in verdicts.items() if isinstance(it, str)][
                    :1
                ]:
                    self.fault(
                        "P7" if "stale" in why else "P3 P4" if "stand" in why else "P1 P6",
                        f"{at}: bundle {bundle} {why}",
                    )
                fits = {
                    bundle: it
                    for bundle, it in verdicts.items()
                    if isinstance(it, set) and bundle in found
                }
                if table in ("totals", "logs") and fits and not set.intersection(*fits.values()):
                    self.fault(
                        "P6",
                        f"{at} is not of one version of the chain: {[(b, sorted(it)) for b, it in fits.items()][-7:]}",
                    )
                for bundle, versions in (
                    fits.items()
                    if table in ("plain", "running")
                    and not self.undos[space, "plain"] + self.undos[space, table]
                    else []
                ):
                    if any(
                        t1 < lo and made == found.get(bundle, [None])[0] and n > max(versions)
                        for t1, made, n in newest[space, table, bundle]
                        if made
                    ):
                        self.fault("P3", f"{at}: bundle {bundle} went back to earlier input")
                    newest[space, table, bundle].append(
                        (hi, found.get(bundle, [None])[0], min(versions))
                    )

    def is_damaged(self, call: Entry) -> bool:
        spans = [
            it
            for it in self.ops["damage"]
            if (it["space"], it["table"]) == (call["space"], call["table"])
        ]
        return any(it["t0"] < call["t1"] and call["t0"] < it["t1"] for it in spans)

    def failed_read(self, read: Entry, at: str) -> None:
        later = [
            it
            for it in self.ops["read"]
            if it["t0"] > read["t0"]
            and all(it[k] == read[k] for k in ("space", "table", "way", "phase"))
        ]
        if read["phase"] in ("final", "restarted") and not later:
            self.fault("P4 L10", f"{at} fails with no fault at work: {read['err']}")
        elif self.misses_a_retained_file(read) and not self.is_damaged(read):
            self.fault("L10", f"{at}{self.aside(read)} took less than the retention: {read['err']}")

    def diffs(self) -> None:
        for it in self.ops["diff"]:
            if it["code"] != 0:
                continue
            self.counts["diffs"] += 1
            held = dict(it["held"])
            if it["table"] in WHOLE:
                rows = self.current(it["space"], "logs", it["t0"], it["t1"])[0][1]
                held = collections.Counter(
                    b
                    for b, _ in set(
                        zip(rows.bundle.tolist(), (rows.rows["val"] % 2003).tolist(), strict=False)
                    )
                )
            gone = {
                b: n
                for b, n in held.items()
                if it["how"] == "other" or it["how"] == "fewer" and b % 3 == 2
            }
            want = [
                sum(gone.values()) * (it["how"] == "other"),
                sum(gone.values()),
                min(len(gone), 1) if it["table"] in WHOLE else len(gone),
            ]
            if (got := [it["out"][key] for key in ("added", "removed", "bundles_changed")]) != want:
                self.fault(
                    "P8",
                    f"the diff {it['run']} ({it['how']}) of {it['table']} gave {got}, not {want}",
                )

    def upkeep(self) -> None:
        for it in self.ops["verify"]:
            damaged = [each["file"] for each in (it["out"] or {}).get("damaged", [])]
            if damaged and not self.is_damaged(it):
                self.fault(
                    "P4 L10",
                    f"verify {it['space']}.{it['table']} from {it['t0']} to {it['t1']}{self.aside(it)}: {it['out']['damaged'][:2]}",
                )
            if (
                it.get("lacks")
                and it["code"] in (0, 1)
                and not any(it["lacks"] in each for each in damaged)
            ):
                self.fault("L12", f"verify {it['table']} at {it['t0']} did not miss {it['lacks']}")
        for it in self.ops["damage"]:
            self.counts["repairs"] += 1
            if not it["is_mended"]:
                self.fault("L12", f"{it['key']} could not be repaired")
        for it in self.ops["stale"]:
            if it["out"]:
                self.fault(
                    "P7",
                    f"{it['args']} at {it['t0']} lists {it['out'][:2]}, and nothing has changed since a refresh",
                )
        for it in self.ops["stuck"]:
            self.fault(
                "A11",
                f"ten refreshes and reruns did not make {it['space']} fresh: {it['last']['err']}",
            )
