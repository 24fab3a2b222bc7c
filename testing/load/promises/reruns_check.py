"""Holds a record of reruns.py against the promises.

A bundle's commits happen in the order of their runs' `seq`, so the final outcomes give its whole history.
What each commit must hold is worked out here, from what was submitted. Each read must fit that history.
"""

import collections
import functools
import itertools
import re
from collections.abc import Iterator
from typing import Any

from record import ENDED, NEVER, STATES, Check, Entry
from shapes import ROW_BYTES, SHAPES, UNFILTERED, sums

# A bundle's makers and its import, or None if it has no rows.
Content = tuple[str, int] | None
UNDOS = ("rollback", "restore")
# The failures that the docs allow a sound function or a rollback: it crossed another run, or its rows have expired.
CROSSED = re.compile(
    r"changed these rows after|lack this run's change|made its rows here|are due here|would leave|would lose"
)
# The refusals that docs/tables.md allows around a redo. Each names another run, and then blocks.
REPLACES = re.compile(r"would replace the rows of newer runs, such as `(\w+)`, in blocks (.+) of `")
OVERTAKES = re.compile(r"the newer run `(\w+)` has yet to write blocks (.+) of `")
OVERTAKEN = re.compile(r"run `(\w+)` has redone the older run .* in blocks (.+) of `")


class RerunsCheck(Check):
    def __init__(self, record: list[Entry]) -> None:
        super().__init__(record)
        self.shape = SHAPES[self.options["load"]]
        self.memo: dict[tuple[str, int, int], set[Content]] = {}
        self.shown = functools.cache(self.work_out_shown)
        self.undone_by = functools.cache(self.work_out_undone)
        self.submits: dict[str, list[Entry]] = collections.defaultdict(list)
        for entry in self.ops["submit"]:
            self.submits[entry["run"]].append(entry)
        self.spec = {run: tries[0] for run, tries in self.submits.items()}
        self.tags = {it["tag"]: it for it in self.spec.values() if "tag" in it}
        self.seen: dict[str, list[Entry]] = collections.defaultdict(
            list
        )  # Each status of a run that a client got.
        for entry in self.ops["status"] + self.ops["submit"] + self.ops["order"] + self.ops["runs"]:
            for status in entry["out"] if isinstance(entry["out"], list) else [entry["out"]]:
                if status and "counts" in status:
                    self.seen[status["run"]].append(
                        {**status, "t0": entry["t0"], "t1": entry["t1"]}
                    )
        last = {it["run"]: it for it in self.ops["status"] if it["phase"] == "final"}
        self.final = {run: it["out"] for run, it in last.items() if it["out"]}
        self.absent = {run for run, it in last.items() if it["http"] == 404}

    def judge(self) -> None:
        super().judge()
        self.count()
        if unknown := set(self.spec) - set(self.final) - self.absent:
            self.fault(
                "A11",
                f"the cluster gave no status of {len(unknown)} runs after the faults had ended",
            )
            return
        for step in (self.statuses, self.exits, self.orders, self.failures, self.histories):
            step()
        self.names = {name: self.register(name) for name in ("src", "bigsrc", "pub")}
        for step in (self.refusals, self.reads, self.upkeep):
            step()

    def count(self) -> None:
        self.counts["runs"] = len(self.final)
        self.counts["undos"] = sum(self.spec[it]["kind"] in UNDOS for it in self.final)
        self.counts["commits"] = sum(it["counts"]["committed"] for it in self.final.values())
        self.counts["reads"] = sum(it["rows"] is not None for it in self.ops["read"])
        self.counts["spoilt cache files"] = sum(it["files"] for it in self.ops["spoilt"])
        self.needs = ["commits", "reads", *["undos"] * self.shape.is_sparse]
        if self.shape.wide_tables:
            # Runs that share a scan are each charged their part of its bytes.
            whole = ROW_BYTES * sum(self.shape.size("src", it) for it in range(self.shape.bundles))
            done = [
                it for it in self.final.values() if it["counts"]["committed"] == self.shape.bundles
            ]
            widths = [
                whole // it["work"]["bytes_read"] for it in done if it["table"] in self.shape.wide()
            ]
            self.counts["runs that shared a scan with over 16"] = sum(it > 16 for it in widths)
            self.needs += ["runs that shared a scan with over 16"]
            self.needs += ["spoilt cache files"] * ("cache" in self.options["faults"])

    def statuses(self) -> None:
        # When a bundle was first reported committed.
        self.reported: dict[tuple[str, int], float] = {}
        self.done_at: dict[str, float] = {}
        outcomes = collections.defaultdict(list)
        for run, views in self.seen.items():
            final = self.final.get(run)
            if not final:
                self.fault("P4 P5", f"{run} had a status, and is gone")
                continue
            if final["state"] not in ENDED:
                self.fault(
                    "A11",
                    f"{run} never ended: {final['state']}, {final['counts']}, waiting for {final['waiting_for']}",
                )
            ends = {it["first_block"]: it for it in final["bundles"]}
            if sorted(ends) != [
                b * 1000 for b in self.spec[run].get("blocks", [b // 1000 for b in sorted(ends)])
            ]:
                self.fault("P5 B8", f"{run} has other bundles than were asked for")
            done_at = self.done_at[run] = min(
                [it["t1"] for it in views if it["state"] == "done"], default=NEVER
            )
            for view in views:
                counts, at = view["counts"], f"{run} at {view['t0']}"
                if counts["total"] != sum(counts[it] for it in STATES):
                    self.fault("J11", f"{at}: counts do not add up")
                if view["seq"] != final["seq"]:
                    self.fault("B5", f"{at}: its seq changed")
                if (
                    view["state"] == "done"
                    and counts["committed"] + counts["superseded"] != counts["total"]
                ):
                    self.fault("B10", f"{at}: done with {counts}")
                if view["state"] in ENDED and counts["unresolved"] + counts["committing"]:
                    self.fault("P2 B12", f"{at}: ended with {counts}")
                if view["t0"] > done_at and view["state"] != "done":
                    self.fault("P4", f"{at}: {view['state']} after it was done")
                if any(
                    o["t1"] < view["t0"] and o["counts"]["committed"] > counts["committed"]
                    for o in views
                ):
                    self.fault("P4", f"{at}: fewer bundles are committed than before")
                for bundle in view.get("bundles", []):
                    end = ends[bundle["first_block"]]
                    if bundle["state"] in ("committed", "superseded") and any(
                        bundle[it] != end[it] for it in ("state", "job", "rows")
                    ):
                        self.fault("P4 P2 B2", f"{at}: {bundle} became {end}")
                    if bundle["job"].rstrip("01234567") != f"{run}.{bundle['first_block']}.":
                        self.fault("B1 B4", f"{at}: job {bundle['job']}")
                whole = (
                    view["state"] in ENDED and counts["committed"] == final["counts"]["committed"]
                )
                for bundle in final["bundles"] if whole else view.get("bundles", []):
                    if bundle["state"] == "committed":
                        key = (run, bundle["first_block"] // 1000)
                        self.reported[key] = min(self.reported.get(key, NEVER), view["t1"])
            if final["rows"] != sum(
                it["rows"] or 0 for it in final["bundles"] if it["state"] == "committed"
            ):
                self.fault("J11", f"{run}: rows are not those of its committed bundles")
        for it in self.ops["job"]:
            if it["out"]:
                outcomes[it["job"]].append(it)
        for job, views in outcomes.items():
            run, block, _ = job.split(".")
            settled = [it for it in views if it["out"]["state"] != "open"]
            if any(
                b["t0"] > a["t1"] and b["out"]["state"] != a["out"]["state"]
                for a in settled
                for b in views
            ):
                self.fault("B2", f"{job} had the outcomes {[it['out']['state'] for it in views]}")
            for it in settled:
                if it["out"]["state"] == "committed":
                    self.reported[run, int(block) // 1000] = min(
                        self.reported.get((run, int(block) // 1000), NEVER), it["t1"]
                    )
        for final in self.final.values():
            for bundle in final["bundles"] if final["state"] in ENDED else []:
                views = outcomes[bundle["job"]]
                views = [
                    it for it in views if it["phase"] == "final" or it["out"]["state"] != "open"
                ]
                state = views[-1]["out"]["state"] if views else bundle["state"]
                if state != bundle["state"] and {state, bundle["state"]} & {
                    "committed",
                    "superseded",
                }:
                    self.fault(
                        "P2",
                        f"{bundle['job']} is {state} in the catalog, and {bundle['state']} in its ended run",
                    )

    def exits(self) -> None:
        self.sent = {run: tries[0]["t0"] for run, tries in self.submits.items()}
        self.accepted = {
            run: min(
                [it["t1"] for it in self.seen[run]]
                + [it["t1"] for it in self.submits[run] if it["code"] == 0]
            )
            for run in self.final
        }
        for run, tries in self.submits.items():
            codes, final = [it["code"] for it in tries], self.final.get(run)
            if 0 in codes and not final:
                self.fault("P4 P5", f"{run} was accepted, and is gone")
            if codes[-1] in (2, 3) and final:
                self.fault(
                    "J2 P5" if len(codes) == 1 else "J3",
                    f"{run} exited {codes}, and exists: {tries[-1]['err']}",
                )
            if tries[0]["kind"] == "invalid" and final:
                self.fault("P5", f"{run} is invalid, and was accepted")
            for it in tries:
                state = (it["out"] or {}).get("state")
                if (
                    it["code"] == 0
                    and state not in (None, "done")
                    or it["code"] == 1
                    and state not in ENDED
                ):
                    self.fault("J1", f"{run} exited {it['code']} in the state {state}: {it['err']}")
            if final and final["rows_refused"] is not None and final["counts"]["committed"]:
                self.fault("B9", f"{run} failed for shrinking, and committed")
        for a, b in itertools.permutations(self.final, 2):
            if self.accepted[a] < self.sent[b] and self.final[a]["seq"] >= self.final[b]["seq"]:
                self.fault("B5", f"{b} was sent after {a} was accepted, and is not newer")
        for it in self.ops["order"]:
            run = it["run"]
            if (
                it["code"] == 0
                and it["out"].get("withdrawn")
                and run in self.final
                and all(t["t0"] < it["t0"] for t in self.submits[run])
            ) and (
                self.sent[run] + 5 < it["t0"]
            ):  # The command may not have reserved its place before that.
                self.fault("B12", f"{run} was withdrawn, and exists")
            if it["code"] == 0 and it["how"] == "close" and "counts" in it["out"]:
                for view in [view for view in self.seen[run] if view["t0"] > it["t1"]]:
                    if (
                        view["resumable"]
                        or view["state"] not in ENDED
                        or view["counts"]["committed"] != it["out"]["counts"]["committed"]
                    ):
                        self.fault(
                            "B14",
                            f"{run} was closed at {it['t1']}, and then {view['state']} with {view['counts']}",
                        )
                        break
        for it in self.ops["order"] + self.ops["change"] + self.ops["gc"]:
            if it["code"] not in (0, 2, 3, 4, None):
                self.fault("J1", f"{it['args']} exited {it['code']}: {it['err']}")

    def may_act(self, run: str, how: str, t0: float, t1: float) -> bool:
        sent = [
            it
            for it in self.ops["order"]
            if it["run"] == run and it["how"] == how and it["code"] not in (2, 3)
        ]
        return any(it["t0"] < t1 and (it["code"] != 0 or it["t1"] > t0) for it in sent)

    def orders(self) -> None:
        """A run stops only for a cancel, and goes on only for a resume. One with an unknown outcome may act at any time."""
        for run, views in self.seen.items():
            for a, b in itertools.permutations(views, 2):
                if (
                    a["t1"] < b["t0"]
                    and a["state"] in ENDED
                    and (b["state"], b["counts"]) != (a["state"], a["counts"])
                    and not self.may_act(run, "resume", a["t0"], b["t1"])
                ):
                    self.fault(
                        "B12 J16",
                        f"{run} was {a['state']} at {a['t1']}, and with no resume {b['state']} at {b['t0']}: {a['counts']} {b['counts']}",
                    )
                    break
                if (
                    a["t1"] < b["t0"]
                    and a["state"] not in ENDED
                    and not a["stopping"]
                    and b["state"] == "cancelled"
                    and not self.may_act(run, "cancel", a["t0"], b["t1"])
                ):
                    self.fault(
                        "B13 J16",
                        f"{run} was {a['state']} at {a['t1']}, and with no cancel is cancelled at {b['t0']}",
                    )
                    break

    def failures(self) -> None:
        for run, views in self.seen.items():
            spec, causes = self.spec[run], {}
            for error in (error for view in views for error in view["errors"]):
                own = spec.get("fails") is not None and error["bundles"] == [
                    {"start": spec["fails"] * 1000, "end": spec["fails"] * 1000 + 1000}
                ]
                if (
                    not own
                    and not CROSSED.search(error["failure"]["cause"])
                    and not (
                        spec["kind"] == "failing" and "ivide by zero" in error["failure"]["cause"]
                    )
                ):
                    causes[error["failure"]["cause"]] = error["failure"]["detail"]
            for cause, detail in causes.items():
                is_disk = re.search(
                    "scratch|No space|No such file|rebundle_state|exited with code",
                    f"{cause}{detail}",
                )
                promises = "A12 I7" if is_disk else "A11 I7"
                self.fault(
                    promises,
                    f"{run} ({spec['kind']}) is sound, and failed: {cause} ({str(detail)[-200:]})",
                )

    def refusals(self) -> None:
        for run, tries in self.submits.items():
            if (
                tries[0]["kind"] in ("rows", "sort", "window", "python")
                and tries[-1]["code"] == 2
                and not re.search(
                    r"withdrawn|has restored|there is no run|cancelled", tries[-1]["err"]
                )
                and not self.has_rival(run)
            ):
                self.fault("A11", f"{run} is sound, and was refused: {tries[-1]['err']}")

    def has_rival(self, run: str) -> bool:
        """Whether the record bears out what a refusal says of a newer run or a redo, in every bundle that it names."""
        spec, t0, t1, err = (
            self.spec[run],
            self.sent[run],
            self.submits[run][-1]["t1"],
            self.submits[run][-1]["err"],
        )
        if (
            not (said := REPLACES.search(err) or OVERTAKES.search(err) or OVERTAKEN.search(err))
            or said[1] not in self.final
        ):
            return False
        rival, table, seq = said[1], spec["table"], self.seq
        bundles = {
            n
            for a, b in re.findall(r"(\d+):(\d+)", said[2])
            for n in range(int(a) // 1000, int(b) // 1000)
        }
        if (
            not bundles
            or not bundles <= set(spec["blocks"])
            or self.spec[rival]["table"] != table
            or self.sent[rival] > t1
        ):
            return False
        is_shared = bundles <= set(self.spec[rival].get("blocks", []))
        if said.re is OVERTAKEN:
            command, origin = self.spec[rival]["args"][:2]
            return (
                is_shared
                and command == "redo"
                and f"older run `{origin}`" in err
                and self.accepted[rival] > t0
            )
        command, origin = spec["args"][:2]
        if command != "redo" or origin not in self.final or seq(rival) <= seq(origin):
            return False

        def makers(bundle: int) -> Iterator[str]:
            for place in self.window(table, bundle, t0, t1):
                tags = {
                    tag
                    for it in self.content(table, bundle, place)
                    if it
                    for tag in it[0].split("+")
                }
                yield from (
                    it
                    for it in self.chain[table, bundle][1 : place + 1]
                    if self.spec[it].get("tag") in tags
                )

        def may_lack(bundle: int) -> bool:
            for place in self.window(table, bundle, t0, t1):
                last = [
                    it
                    for it in self.chain[table, bundle][: place + 1]
                    if it in (None, rival) or self.spec[it]["kind"] != "update"
                ][-1]
                if seq(last) < seq(rival) or self.spec[last]["kind"] in UNDOS:
                    return True
            return False

        if said.re is REPLACES:
            return any(rival in makers(b) for b in bundles) and all(
                any(seq(it) > seq(origin) for it in makers(b)) for b in bundles
            )
        is_closed = any(
            (it["run"], it["how"], it["code"]) == (rival, "close", 0) and it["t1"] < t0
            for it in self.ops["order"]
        )
        return (
            is_shared
            and all(map(may_lack, bundles))
            and not (is_closed and not self.final[rival]["counts"]["committed"])
        )

    def histories(self) -> None:
        self.chain: dict[tuple[str, int], list[Any]] = collections.defaultdict(lambda: [None])
        for run, final in sorted(self.final.items(), key=lambda it: it[1]["seq"]):
            for bundle in final["bundles"]:
                if bundle["state"] == "committed":
                    self.chain[self.spec[run]["table"], bundle["first_block"] // 1000].append(run)
                    if self.spec[run].get("fails") == bundle["first_block"] // 1000:
                        self.fault("B11", f"{run} committed a bundle in which its function fails")
        for run, final in self.final.items():
            for bundle in final["bundles"] if self.spec[run]["kind"] not in UNDOS else []:
                newest = self.chain[self.spec[run]["table"], bundle["first_block"] // 1000][-1]
                if bundle["state"] == "superseded" and (
                    not newest or self.final[newest]["seq"] <= final["seq"]
                ):
                    self.fault("B5", f"{bundle['job']} is superseded, but by no newer commit")
            for bundle in final["bundles"] if not self.spec[run]["table"].startswith("new") else []:
                chain = self.chain[self.spec[run]["table"], bundle["first_block"] // 1000]
                may_be_back = (
                    not bundle["replaced_by"]
                    and chain[-1]
                    and self.spec[chain[-1]]["kind"] in UNDOS
                )
                if (
                    bundle["state"] == "committed"
                    and not may_be_back
                    and bundle["replaced_by"] not in (chain[chain.index(run) + 1 :] or [None])
                ):
                    self.fault(
                        "J12",
                        f"{bundle['job']} is replaced by {bundle['replaced_by']}, not one of {chain[chain.index(run) + 1 :][:3]}",
                    )

    def register(self, name: str) -> list[tuple[float, float, set[Any]]]:
        """Replays one client's imports, publishes, drops and restores. Gives the states possible in each stretch of time.

        A state is the stack of what the name has held, and the last change with an unknown outcome that may yet act.
        """
        promises = "D6 D8 D11" if name == "pub" else "F1 F2 F3 D6"

        def apply(stack: tuple[Any, ...], change: Entry) -> tuple[Any, ...]:
            if change["how"] == "restore":
                return stack[:-1] or stack
            new = change.get("state")
            if isinstance(new, dict):
                old = dict(stack[-1] or ()) if change["how"] == "append" else {}
                new = tuple(sorted({**old, **{int(b): gen for b, gen in new.items()}}.items()))
            return (*stack, new)

        def spread(stacks: set[Any], pending: list[Entry]) -> set[Any]:
            for change in pending:
                stacks = stacks | {
                    (apply(stack, change), used | {change["t0"]})
                    for stack, used in stacks
                    if change["t0"] not in used
                }
            return stacks

        stacks: set[Any] = {((None,), frozenset())}
        pending: list[Entry] = []
        stretches, since = [], 0
        reads = [it for it in self.ops["read"] if it["rows"] is not None or it["absent"]]
        for it in sorted(
            (it for it in self.ops["change"] + reads if it["table"] == name),
            key=lambda it: it["t0"],
        ):
            before = stacks = spread(stacks, pending)
            if it["op"] == "read":
                self.exact(it)
                got: object = tuple(sorted({(row[0], row[2]) for row in it["rows"] or []})) or None
                if name == "pub" and got:
                    got = (
                        it["rows"][0][1]
                        if len({row[1] for row in it["rows"]}) == 1 and len(it["rows"]) == 3
                        else "a mix"
                    )
                if not (stacks := {state for state in stacks if state[0][-1] == got}):
                    self.fault(
                        promises + " J2",
                        f"{name} at {it['t0']} by {it['way']}: {got}, not {[s[-1] for s, _ in before]}",
                    )
                    stacks = {((*stack, got), used) for stack, used in before} | {
                        ((*stack[:-1], got), used) for stack, used in before
                    }
            elif it["code"] == 0:
                stacks, pending = {(apply(stack, it), frozenset()) for stack, _ in stacks}, []
            elif it["code"] not in (2, 3):
                pending.append(it)
            stretches.append(
                (since, it["t1"], {stack[-1] for stack, _ in before | spread(stacks, pending)})
            )
            since = it["t0"] if it["op"] == "read" else it["t1"]
        return stretches + [(since, NEVER, {stack[-1] for stack, _ in spread(stacks, pending)})]

    def window(self, table: str, bundle: int, t0: float, t1: float) -> range:
        """The places in a bundle's history that a read from t0 to t1 may see."""
        chain = self.chain[table, bundle]
        low = len(chain) - 1
        while low and self.reported.get((chain[low], bundle), NEVER) >= t0:
            low -= 1
        high = next((n for n, run in enumerate(chain) if run and self.sent[run] > t1), len(chain))
        return range(low, high)

    def content(self, table: str, bundle: int, place: int) -> set[Content]:
        """The makers and source generations that this commit may have left. None is an absent bundle."""
        if (key := (table, bundle, place)) not in self.memo:
            self.memo[key] = set()
            self.memo[key] = self.work_out(*key)
        return self.memo[key]

    def work_out(self, table: str, bundle: int, place: int) -> set[Content]:
        chain = self.chain[table, bundle]
        if not (run := chain[place]):
            return {None}
        spec, t0, t1 = self.spec[run], self.sent[run], self.accepted[run]
        if spec["kind"] in ("update", "derive"):
            places = (
                [place - 1]
                if spec["kind"] == "update"
                else self.window(spec["source"], bundle, t0, t1)
            )
            return {
                it and (f"{it[0]}+{spec['tag']}", it[1])
                for n in places
                for it in self.content(spec["source"], bundle, n)
            }
        if spec["kind"] not in UNDOS:
            states = {
                state
                for a, b, states in self.names[spec["source"]]
                if a <= t1 and b >= t0
                for state in states
            }
            return {
                (spec["tag"], dict(state)[bundle])
                for state in states
                if state and bundle in dict(state)
            }
        undos = [
            it
            for it in self.final
            if self.spec[it]["kind"] in UNDOS and self.spec[it]["table"] == table
        ]
        sure = [it for it in undos if it == run or self.accepted[it] < t0]
        maybe = [
            it for it in undos if it not in sure and self.sent[it] < self.reported[run, bundle]
        ]
        maybe = sorted(maybe, key=self.sent.__getitem__)[:8]
        found: set[Content] = set()
        for undone in self.undone_by(tuple(sure), tuple(maybe)):
            due = [
                n
                for n in range(1, place)
                if self.spec[chain[n]]["kind"] not in UNDOS and chain[n] not in undone
            ]
            found |= self.content(table, bundle, max(due, default=0))
        return found

    def seq(self, run: str | None) -> int:
        return int((self.final.get(run) or self.seen[run][0])["seq"]) if run else 0

    def work_out_undone(self, sure: tuple[str, ...], maybe: tuple[str, ...]) -> set[frozenset[str]]:
        """The runs that are undone, for each choice among the undos that may have been accepted."""
        found = set()
        for some in itertools.chain.from_iterable(
            itertools.combinations(maybe, n) for n in range(len(maybe) + 1)
        ):
            undone: set[str] = set()
            for undo in sorted([*sure, *some], key=self.seq, reverse=True):
                to = self.spec[undo]["subject"]
                if undo in undone:
                    continue
                if self.spec[undo]["kind"] == "rollback":
                    undone.add(to)
                else:
                    undone |= {
                        it for it in self.final if self.seq(to) < self.seq(it) < self.seq(undo)
                    }
            found.add(frozenset(undone))
        return found

    def work_out_shown(self, table: str, bundle: int, place: int) -> set[Content]:
        """The same as a reader sees it, to whom an empty bundle is an absent one."""
        return {
            it
            if it and self.shape.has_rows(bundle, self.tags[it[0].split("+")[0]]["skip"])
            else None
            for it in self.content(table, bundle, place)
        }

    def exact(self, read: Entry) -> dict[int, tuple[str, int]]:
        at = f"{read['table']} at {read['t0']} by {read['way']}"
        found: dict[int, tuple[str, int]] = {}
        for bundle, made, gen, *got in read["rows"] or []:
            if bundle in found:
                self.fault("P1 C2", f"{at}: bundle {bundle} mixes {found[bundle]} and {made, gen}")
            found[bundle], spec = (
                (made, gen),
                self.tags.get(
                    made.split("+")[0], {"source": read["table"], "skip": UNFILTERED, "kind": ""}
                ),
            )
            if got != (
                want := sums(
                    self.shape,
                    spec["source"],
                    bundle,
                    gen,
                    spec["skip"],
                    3 if spec["kind"] == "shrink" else 10**9,
                )
            ):
                self.fault("P1 G1", f"{at}: bundle {bundle} of {made} has {got}, not {want}")
        return found

    def reads(self) -> None:
        floors: dict[tuple[str, int], list[tuple[float, int]]] = collections.defaultdict(list)
        gens = collections.defaultdict(set)
        for read in sorted(self.ops["read"], key=lambda it: it["t0"]):
            table, at = read["table"], f"{read['table']} at {read['t0']} by {read['way']}"
            if read["rows"] is None and not read["absent"]:
                if self.misses_a_retained_file(read) and not read["tag"]:
                    self.fault(
                        "C7 L10" if read["way"] == "location" else "L10",
                        f"{at}{self.aside(read)} took less than the retention: {read['err']}",
                    )
                if (
                    "no such tag" in read["err"]
                    and read["t1"] - self.sent.get(read["tag"], 0) < self.options["retention"] - 1
                ) and any(
                    it["state"] == "done"
                    and it["t1"] < read["t0"]
                    and it["counts"]["committed"] > it["unchanged"]
                    for it in self.seen[read["tag"]]
                ):
                    self.fault("C6", f"{at}: {read['tag']} is done, and has no tag")
                later = [
                    it
                    for it in self.ops["read"]
                    if it["t0"] > read["t0"]
                    and all(it[k] == read[k] for k in ("table", "way", "phase"))
                ]
                if read["phase"] in ("final", "restarted") and not later:
                    self.fault(
                        "C7" if read["way"] == "location" else "P4 A11 L10",
                        f"{at} fails with no fault at work: {read['err']}",
                    )
                continue
            if table in self.names:
                continue
            found = self.exact(read)
            for bundle in sorted({*range(self.shape.bundles), *found}):
                chain, got = self.chain[table, bundle], found.get(bundle)
                places = self.window(table, bundle, read["t0"], read["t1"])
                if read["tag"] and not read["absent"]:
                    places = range(
                        chain.index(read["tag"]) if read["tag"] in chain else 0, places.stop
                    )
                elif read["way"] == "location":  # It is written when a run is done.
                    places = range(
                        max(
                            n
                            for n, run in enumerate(chain)
                            if not run or self.done_at[run] < read["t0"]
                        ),
                        places.stop,
                    )
                fits = [n for n in places if got in self.shown(table, bundle, n)]
                if not fits:
                    what = f"{at}: bundle {bundle} has {got}; due is one of {[(chain[n], self.shown(table, bundle, n)) for n in places][:4]}"
                    kinds = {self.spec[chain[n]]["kind"] for n in places if chain[n]}
                    older = any(got in self.shown(table, bundle, n) for n in range(places.start))
                    promises = (
                        "C6"
                        if read["tag"]
                        else "C7"
                        if read["way"] == "location"
                        else "P3 P4 C1"
                        if older
                        else "P1 B7 B8 C8"
                    )
                    self.fault(
                        promises
                        + " D1 D2 D5" * bool(kinds & set(UNDOS))
                        + " B15" * ("update" in kinds),
                        what,
                    )
                elif not read["tag"] and read["way"] != "location":
                    floor = max(
                        [n for t1, n in floors[table, bundle] if t1 < read["t0"]], default=0
                    )
                    if fits[-1] < floor:
                        self.fault(
                            "P3 C1",
                            f"{at}: bundle {bundle} went back from {chain[floor]} to {chain[fits[-1]]}",
                        )
                    if (least := min([n for n in fits if n >= floor], default=0)) > floor:
                        floors[table, bundle].append((read["t1"], least))
                if got:
                    gens[got[0].split("+")[0]].add(got[1])
        uses = collections.Counter(it.get("tag") for it in self.spec.values())
        for tag, imports in gens.items():
            if len(imports) > uses[tag]:
                self.fault("B7", f"the rows of {tag} come from the imports {imports}")
        for run, final in self.final.items():
            spec = self.spec[run]
            for bundle in (
                final["bundles"]
                if spec["kind"] in ("rows", "sort", "window", "python", "failing")
                else []
            ):
                if (
                    bundle["state"] == "committed"
                    and bundle["rows"]
                    != sums(
                        self.shape, spec["source"], bundle["first_block"] // 1000, 0, spec["skip"]
                    )[0]
                ):
                    self.fault("P1", f"{bundle['job']} committed {bundle['rows']} rows")
            wrote = [
                it["first_block"] // 1000
                for it in final["bundles"]
                if it["state"] == "committed" and spec["kind"] == "shrink"
            ]
            before = [
                self.content(spec["table"], b, self.chain[spec["table"], b].index(run) - 1)
                for b in wrote
            ]
            if any(
                all(it and self.tags[it[0].split("+")[0]]["kind"] != "shrink" for it in content)
                for content in before
            ):
                self.fault(
                    "B9",
                    f"{run} cut full bundles among {wrote} to three rows or fewer; it counted {final['rows_before']} before",
                )
            empty = (
                sum(not it["rows"] for it in final["bundles"] if it["state"] == "committed")
                * self.shape.is_sparse
            )
            if (
                "tag" in spec
                and final["unchanged"] > empty
                and uses[spec["tag"]] == 1
                and spec["kind"] not in ("update", "derive")
            ):
                self.fault("E1", f"{run} makes rows of its own, and kept another's files")

    def upkeep(self) -> None:
        for it in self.ops["verify"]:
            if it["out"] and it["out"]["damaged"]:
                self.fault(
                    "P4 L10 L12",
                    f"verify {it['table']} at {it['t0']}{self.aside(it)}: {it['out']['damaged'][:2]}",
                )
        for it in self.ops["table"]:
            for span in (it["out"] or {}).get("written", []):
                for bundle in range(span["blocks"]["start"] // 1000, span["blocks"]["end"] // 1000):
                    if (newest := self.chain[it["table"], bundle][-1]) != (
                        span["restored_by"] or span["run"]
                    ):
                        self.fault(
                            "D13",
                            f"`table {it['table']}` gives bundle {bundle} to {span['run']}, {span['restored_by']}, not {newest}",
                        )
