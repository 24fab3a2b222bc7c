"""Shows that the checker can fail: each forgery of a sound record must be caught under the promise that it breaks."""

import copy
from collections.abc import Iterator

from record import Entry, Forgery, add, first
from reruns_check import UNDOS, RerunsCheck
from shapes import sums


def forgeries() -> Iterator[Forgery]:
    def read(c: RerunsCheck, way: str = "query") -> Entry:
        return first(
            c.ops["read"],
            lambda it: (
                (it["phase"], it["table"], it["way"]) == ("restarted", "hot0", way) and it["rows"]
            ),
        )

    def done(c: RerunsCheck) -> Entry:
        return first(
            c.final.values(),
            lambda it: (
                it["state"] == "done"
                and it["counts"]["committed"]
                and c.spec[it["run"]]["kind"] == "rows"
            ),
        )

    def changed_wide_table(c: RerunsCheck) -> None:
        add(
            first(reversed(c.ops["read"]), lambda it: it["table"] in c.shape.wide() and it["rows"])[
                "rows"
            ][0],
            5,
        )

    def filled_empty_bundle(c: RerunsCheck) -> None:
        """Gives a bundle that is empty the rows that it once had."""
        rows = read(c)["rows"]
        earlier = (row for it in c.ops["read"] if it["table"] == "hot0" for row in it["rows"] or [])
        rows.append(next(row for row in earlier if all(row[0] != it[0] for it in rows)))

    def oldest(c: RerunsCheck, way: str) -> None:
        """Puts back the rows that the table's first run gave."""
        rows = next(it for it in c.ops["read"] if it["table"] == "hot0" and it["rows"])["rows"]
        read(c, way)["rows"] = copy.deepcopy(rows)

    def other_source(c: RerunsCheck) -> None:
        row = read(c)["rows"][0]
        spec = c.tags[row[1].split("+")[0]]
        row[2:] = [999_999, *sums(c.shape, "src", row[0], 999_999, spec["skip"])]

    def undo_other_run(c: RerunsCheck) -> None:
        first(c.spec.values(), lambda it: it["kind"] in UNDOS and it["code"] == 0)
        for run in c.final:
            if c.spec[run]["kind"] in UNDOS:
                c.spec[run] |= {"kind": "rollback", "subject": run}

    def swap_order(c: RerunsCheck) -> None:
        a, b = next(iter(c.final.values())), list(c.final.values())[-1]
        a["seq"], b["seq"] = b["seq"], a["seq"]

    def refused(c: RerunsCheck) -> None:
        c.submits[done(c)["run"]][-1]["code"] = 2

    def vanish(c: RerunsCheck) -> None:
        run = done(c)["run"]
        first(c.ops["status"], lambda it: it["run"] == run and it["phase"] == "final").update(
            http=404, out=None
        )

    def unsettled(c: RerunsCheck, state: str) -> None:
        counts = done(c)["counts"]
        counts["committed"] -= 1
        counts[state] += 1

    def reopened(c: RerunsCheck) -> None:
        job = first(
            c.ops["job"],
            lambda it: it["phase"] == "load" and it["out"] and it["out"]["state"] == "committed",
        )["job"]
        first(c.ops["job"], lambda it: it["phase"] == "final" and it["job"] == job)["out"][
            "state"
        ] = "failed"

    def closed(c: RerunsCheck) -> None:
        run = first(
            c.ops["order"],
            lambda it: it["how"] == "close" and it["code"] == 0 and it["phase"] == "load",
        )["run"]
        c.final[run]["resumable"] = True

    def lost_import(c: RerunsCheck) -> None:
        first(
            c.ops["change"],
            lambda it: (
                it["table"] == "src"
                and it["code"] == 0
                and it is not c.ops["change"][0]
                and it["how"] != "restore"
            ),
        )["code"] = 2

    def lost_publish(c: RerunsCheck) -> None:
        first(c.ops["change"], lambda it: it["how"] == "publish" and it["code"] == 0)
        for it in c.ops["change"]:
            it["code"] = 2 if it["how"] == "publish" else it["code"]

    yield "P1", "a row is doubled", lambda c: add(read(c)["rows"][0], 3, 1)
    yield "P1", "a value is changed", lambda c: add(read(c, "export")["rows"][0], 5, 1)
    yield "P1", "a run of a wide scan has a wrong value", changed_wide_table
    yield "P3", "an emptied bundle has its old rows", filled_empty_bundle
    yield (
        "C2",
        "a bundle mixes two runs",
        lambda c: read(c)["rows"].append([read(c)["rows"][0][0], *read(c)["rows"][1][1:]]),
    )
    yield "P4", "a bundle is gone", lambda c: read(c, "iceberg")["rows"].pop()
    yield "P3", "old rows are back", lambda c: oldest(c, "query")
    yield "C7", "the location is stale", lambda c: oldest(c, "location")
    yield "B7", "rows come from another import", other_source
    yield "D1", "rollbacks undo other runs", undo_other_run
    yield "B5", "two runs change places", swap_order
    yield "J2", "a refused run exists", refused
    yield "P5", "an accepted run is gone", vanish
    yield "P2", "a run ends unresolved", lambda c: unsettled(c, "unresolved")
    yield "B10", "a run is done with a bundle pending", lambda c: unsettled(c, "pending")
    yield "J11", "counts do not add up", lambda c: add(done(c)["counts"], "total", 1)
    yield "B2", "a job changes its outcome", reopened
    yield "B14", "a closed run can be resumed", closed
    yield "A11", "a run never ends", lambda c: done(c).update(state="running")
    yield (
        "I7",
        "a sound run fails",
        lambda c: done(c)["errors"].append(
            {"failure": {"cause": "?", "detail": None}, "bundles": []}
        ),
    )
    yield (
        "P5",
        "an invalid run is accepted",
        lambda c: c.spec[done(c)["run"]].update(kind="invalid"),
    )
    yield "F1", "a refused import lands", lost_import
    yield "D8", "a refused publish lands", lost_publish
    yield (
        "D13",
        "`table` names another run",
        lambda c: first(c.ops["table"])["out"]["written"][0].update(run="x", restored_by=None),
    )
    yield (
        "L12",
        "a file is damaged",
        lambda c: first(c.ops["verify"], lambda it: it["out"])["out"]["damaged"].append("x"),
    )
    yield (
        "L10",
        "gc takes a current file",
        lambda c: (it := first(c.ops["store"]))["keys"].remove(it["live"][0]),
    )
    yield (
        "L11",
        "gc leaves a file",
        lambda c: first(c.ops["store"])["keys"].append("tables/x/0/data/x"),
    )
