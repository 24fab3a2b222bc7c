"""Holds a record of projects.py against the promises.

An owner's steps give a sequence of states, each possible for a stretch of time. Every snapshot must
be wholly of one state, and never of an earlier one than a snapshot that had ended before it began.
"""

import collections
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from typing import Any

import chain
from chain import PROJECT, SOURCE, WHOLE
from record import NEVER, Check, Entry, Forgery, add, first, overlap

Rows = list[list[Any]]


@dataclass
class State:
    """The tags that each table may have, and the versions of the imports behind it."""

    promise: str
    since: float
    tags: dict[str, set[str]]
    logs: range
    tokens: range
    # While work is under way, each bundle may be of any of those. Otherwise there is one of each.
    is_settled: bool
    until: float = NEVER


def path(table: str) -> list[str]:
    return [*path(SOURCE[table]), table] if table in SOURCE else []


class ProjectsCheck(Check):
    def __init__(self, record: list[Entry]) -> None:
        super().__init__(record)
        self.versions: dict[tuple[str, str], list[Entry]] = collections.defaultdict(list)
        for it in self.ops["version"]:
            rows = chain.imported(it)
            self.versions[it["space"], it["table"]].append({"t0": it["t0"], "rows": rows})
        self.states = {it["space"]: list(self.replay(it["space"])) for it in self.ops["version"]}
        self.needs = ["applies", "refreshes that extended"]
        if self.options["load"] == "stages":
            self.needs = ["publishes", "restores", "snapshots during a switch"]

    def judge(self) -> None:
        super().judge()
        self.exits()
        self.snapshots()

    def latest(self, space: str, table: str, at: float) -> range:
        count = sum(it["t0"] < at for it in self.versions[space, table])
        return range(count - 1, count)

    def settled(self, promise: str, since: float, of: Entry) -> State:
        tags = {table: {tag} for table, tag in of["project"].items()}
        logs, tokens = (self.latest(of["space"], it, of["t0"]) for it in ("logs", "tokens"))
        return State(promise, since, tags, logs, tokens, is_settled=True)

    def replay(self, space: str) -> Iterator[State]:
        steps = [it for it in self.ops["step"] if it["space"] == space]
        now = replaced = self.settled("P9", 0, steps[0])
        yield now
        for step, following in zip(steps[1:], [*steps[2:], {"t0": NEVER}], strict=False):
            how, t0, t1 = step["how"], step["t0"], step["t1"]
            if how in ("publish", "restore"):
                after = (
                    self.settled("P10", t0, step)
                    if how == "publish"
                    else replace(replaced, promise="P10", since=t0, until=NEVER)
                )
                replaced = replace(now)
                # A switch that did not succeed may have acted or not, but wholly.
                now.until = t1 if step["ok"] else following["t0"]
                yield (now := after)
                continue
            now.until = t1 if now.is_settled else t0
            tags = {it: now.tags[it] | {step["project"].get(it)} - {None} for it in PROJECT}
            ends = (self.latest(space, it, following["t0"]).stop for it in ("logs", "tokens"))
            logs, tokens = range(now.logs.start, next(ends)), range(now.tokens.start, next(ends))
            yield (now := State("P1 P3", t0, tags, logs, tokens, is_settled=False))
            if step["ok"]:
                now.until = t1
                yield (now := self.settled("P9", t0, step))

    def misfit(self, space: str, table: str, rows: Rows, state: State) -> str | None:
        """Why a table's rows cannot be of this state."""
        logs = [self.versions[space, "logs"][n]["rows"] for n in state.logs]
        for bundle, made, *_ in rows:
            tags = made.split("/")
            if any(tag not in state.tags[it] for it, tag in zip(path(table), tags, strict=True)):
                return f"{table} has {made} at {bundle}"
        found = {row[0]: tuple(row[2:]) for row in rows}
        owners = {row[1].split("/")[-1] for row in rows}
        if len(found) < len(rows) or (table in WHOLE and len(owners) != 1):
            return f"{table} mixes runs"
        if table == "counts":
            got = {k: sums[1] if sums[0] == 1 else None for k, sums in found.items()}
            is_due = any(got == {k: n for k, n in it.counts.items() if n} for it in logs)
            return None if is_due else f"counts is of none of the versions {state.logs}"
        sides: list[dict[int, int]] = [{}]
        if "priced" in path(table):
            sides = [self.versions[space, "tokens"][n]["rows"] for n in state.tokens]
        elif table == "shares":
            sides = [it.counts for it in logs]
        for bundle in sorted({*found, *(b for it in logs for b in it.sums("rows"))}):
            if not any(it.gives(table, bundle, found.get(bundle), sides) for it in logs):
                return (
                    f"{table} has {found.get(bundle)} at {bundle}, which {state.logs} do not give"
                )
        return None

    def misfits(self, read: Entry, state: State, tables: Iterable[str] = PROJECT) -> list[str]:
        found = (self.misfit(read["space"], it, read["tables"][it], state) for it in tables)
        return [why for why in found if why]

    def snapshots(self) -> None:
        floors: dict[str, list[tuple[float, int]]] = collections.defaultdict(list)
        switches = [it for it in self.ops["step"] if it["how"] in ("publish", "restore")]
        for read in sorted(self.ops["snapshot"], key=lambda it: it["t0"]):
            space, at = read["space"], f"{read['space']} from {read['t0']} to {read['t1']}"
            is_switching = any(it["space"] == space and overlap(it, read) for it in switches)
            if read["tables"] is None:
                if read["phase"] in ("final", "restarted") or self.misses_a_retained_file(read):
                    self.fault("P4 L10", f"{at}{self.aside(read)}: {read['err']}")
                elif "there is no table" in read["err"]:
                    self.fault("P3 P9" if "due" in read else "P10", f"{at}: {read['err']}")
                continue
            self.counts["snapshots"] += 1
            self.counts["snapshots during a switch"] += is_switching
            if read.get("due") == "staged":
                state = self.settled("P9", 0, read)
                for why in self.misfits(read, state, read["tables"])[:1]:
                    self.fault("P9", f"a stage of {at}: {why}")
                continue
            states = self.states[space]
            due = {
                n: self.misfits(read, it)
                for n, it in enumerate(states)
                if it.since < read["t1"] and read["t0"] < it.until
            }
            floor = max((n for t1, n in floors[space] if t1 < read["t0"]), default=0)
            if not (fits := [n for n, why in due.items() if not why]):
                promises = " ".join(sorted({states[n].promise for n in due}))
                self.fault(promises, f"{at} is of no state: {[it[0] for it in due.values()]}")
            elif fits[-1] < floor:
                self.fault("P3", f"{at} went back from state {floor} to {fits[-1]}")
            else:
                floors[space].append((read["t1"], min(n for n in fits if n >= floor)))
            if "due" in read:
                self.beside(read, states[max(due)], at)

    def beside(self, read: Entry, state: State, at: str) -> None:
        """A refresh that exits 0 gives the new blocks, and a run that does gives its function."""
        tags = state.tags | {table: {tag} for table, tag in read.get("project", {}).items()}
        state = replace(state, tags=tags, logs=self.latest(read["space"], "logs", read["t0"]))
        tables = ["plain"] if read["due"] == "rerun" else ["plain", "priced"]
        for why in self.misfits(read, state, tables)[:1]:
            self.fault("P7", f"{at}, where `{read['due']}` is due: {why}")

    def exits(self) -> None:
        last = {it["run"]: it for op in ("apply", "rerun", "refresh") for it in self.ops[op]}
        for it in last.values():
            if it["code"] != (2 if it.get("is_faulty") else 0):
                promise = "P5" if it.get("is_faulty") else "A11"
                self.fault(promise, f"{it['args']} at {it['t0']} exited {it['code']}: {it['err']}")
            tables = (it["out"] or {}).get("tables", [])
            self.counts["refreshes that extended"] += any(t["state"] == "extended" for t in tables)
        for it in self.ops["switch"] + self.ops["import"] + self.ops["drop"] + self.ops["wait"]:
            is_overtaken = it["op"] == "wait" and it["code"] == 1
            # A drop whose answer was lost finds no stage when it is repeated.
            is_gone = it["op"] == "drop" and "there is no stage" in it["err"]
            if it["code"] not in (0, 4) and not is_overtaken and not is_gone:
                self.fault("A11", f"{it['args']} at {it['t0']} exited {it['code']}: {it['err']}")
        names = {"apply": "applies", "publish": "publishes", "restore": "restores"}
        self.counts.update(names[it["how"]] for it in self.ops["step"] if it["ok"])
        self.counts["kills in a switch"] = sum(it["kind"] == "ambush" for it in self.ops["fault"])
        for it in self.ops["verify"]:
            if it["out"] and it["out"]["damaged"]:
                self.fault("P4 L10", f"{it['args']}{self.aside(it)}: {it['out']['damaged'][:2]}")
        for it in self.ops["stale"]:
            if it["out"]:
                self.fault("P9", f"{it['args']} lists {it['out'][:2]} after an apply")


def forgeries() -> Iterator[Forgery]:
    def around(c: Check, how: str) -> tuple[Entry, Entry, Entry]:
        """A step, the last snapshot that ended before it, and the first that began after it."""
        step = first(c.ops["step"], lambda it: it["how"] == how and it["ok"])
        own = [it for it in c.ops["snapshot"] if it["space"] == step["space"] and it["tables"]]
        own = [it for it in own if "due" not in it]
        before = first(reversed(own), lambda it: it["t1"] < step["t0"])
        return step, before, first(own, lambda it: it["t0"] > step["t1"])

    def mix(c: Check, how: str) -> None:
        step, before, after = around(c, how)
        old, new = before["tables"], after["tables"]
        changed = [it for it in PROJECT if sorted(old[it]) != sorted(new[it])]
        # Where the switch has one table, half of its bundles are mixed in.
        table, cut = changed[0], 0 if changed[1:] else len(new[changed[0]]) // 2
        rows = sorted(new[table])[:cut] + sorted(old[table])[cut:]
        c.record.append(after | {"t0": step["t0"], "t1": step["t1"], "tables": new | {table: rows}})

    def stays(c: Check, how: str) -> None:
        _, before, after = around(c, how)
        after["tables"] = before["tables"]

    def flickers(c: Check) -> None:
        step, before, after = around(c, "publish")
        for read, t0 in ((after, step["t0"] + 1e-4), (before, step["t0"] + 3e-4)):
            c.record.append(read | {"t0": t0, "t1": t0 + 1e-4})

    def due(c: Check, what: str) -> Any:
        return first(c.ops["snapshot"], lambda it: it.get("due") == what and it["tables"])["tables"]

    def last(c: Check) -> Any:
        return c.ops["snapshot"][-1]["tables"]

    def lacks_the_tip(c: Check) -> None:
        due(c, "extended")["priced"].remove(max(due(c, "extended")["priced"]))

    def keeps_a_function(c: Check) -> None:
        tables = due(c, "rerun")
        read = first(c.ops["snapshot"], lambda it: it["tables"] is tables)
        own = [it for it in c.ops["step"] if it["space"] == read["space"] and it["t1"] < read["t0"]]
        applied = first(reversed(own), lambda it: it["how"] == "apply")
        max(tables["plain"])[1] = applied["project"]["plain"]

    def faulty(c: Check) -> Entry:
        return first(reversed(c.ops["apply"]), lambda it: it["is_faulty"])

    yield "P10", "a reader sees half of a publish", lambda c: mix(c, "publish")
    yield "P10", "a reader sees half of a restore", lambda c: mix(c, "restore")
    yield "P10", "a publish exits 0 and switches nothing", lambda c: stays(c, "publish")
    yield "P10", "a restore exits 0 and switches nothing", lambda c: stays(c, "restore")
    yield "P3", "the old tables come back during a publish", flickers
    yield "P9", "an apply doubles a row", lambda c: add(last(c)["priced"][0], 2)
    yield "P9", "an apply loses a bundle", lambda c: last(c)["running"].pop()
    yield "P9", "an apply leaves another function", lambda c: add(last(c)["shares"][0], 1, "x")
    yield "P9", "an apply leaves a wrong total", lambda c: add(last(c)["totals"][0], 5)
    yield "P9", "a stage lacks rows", lambda c: next(iter(due(c, "staged").values())).pop()
    yield "P7", "a refresh beside a rerun lacks the new blocks", lacks_the_tip
    yield "P7", "a rerun leaves a refreshed bundle its old function", keeps_a_function
    yield "P5", "a faulty project is applied", lambda c: faulty(c).update(code=0)
    yield "A11", "a switch is refused", lambda c: first(c.ops["switch"]).update(code=2)
