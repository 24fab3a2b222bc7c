"""Shows that pipeline_check.py can fail: each forgery of a record must add a finding under the promise that it breaks."""

import functools
from collections.abc import Iterator
from typing import Any

from pipeline_check import PipelineCheck
from record import Entry, Forgery, add, first


def forgeries() -> Iterator[Forgery]:
    def last(c: PipelineCheck, table: str) -> Any:
        return first(
            reversed(c.ops["read"]),
            lambda it: (it["space"], it["table"]) == ("p0", table) and it["rows"],
        )["rows"]

    def version(c: PipelineCheck, table: str, n: int) -> Any:
        return c.versions["p0", table][n]["rows"]

    def done(c: PipelineCheck) -> Entry:
        return first(c.ops["submit"], lambda it: it["code"] == 0)

    def from_version(c: PipelineCheck, table: str, kind: str, n: int) -> None:
        """Gives the last read the rows of an earlier version of the chain, under the makers that it has."""
        rows = last(c, table)
        made = {row[0]: row[1] for row in rows}
        rows[:] = [
            [b, made.get(b, rows[-1][1]), *sums]
            for b, sums in version(c, "logs", n).sums(kind).items()
        ]

    def before_reorg(c: PipelineCheck) -> None:
        own = [it for it in c.ops["version"] if (it["space"], it["table"]) == ("p0", "logs")]
        from_version(
            c,
            "plain",
            "rows",
            next(n - 1 for n, it in reversed(list(enumerate(own))) if it["is_reorg"]),
        )

    def with_side(c: PipelineCheck, table: str, side: dict[int, int]) -> None:
        for row in last(c, table):
            row[5] = version(c, "logs", -1).joined(row[0], side)

    def older_function(c: PipelineCheck, is_undone: bool) -> None:
        """Puts back the tag of a run that was rolled back, or that a later one replaced."""
        undone = {
            it["subject"] for undos in c.undos.values() for it in undos if it["done"] < float("inf")
        }
        for (space, table), writers in c.writers.items():
            rows = [
                it
                for it in c.ops["read"]
                if (it["space"], it["table"]) == (space, table) and it["rows"]
            ][-1]["rows"]
            is_replaced = any(
                it["done"] < float("inf") and not it["blocks"] and not c.undos_of(it, 1e9)
                for it in writers[1:]
            )
            for run in (
                [it["run"] for it in writers if it["run"] in undone]
                if is_undone
                else [writers[0]["run"]] * is_replaced
            ):
                for row in rows:
                    row[1] = "/".join([*row[1].split("/")[:-1], run])
                return
        raise StopIteration

    def passed_check(c: PipelineCheck) -> None:
        spec = next(
            it for it in c.spec.values() if it.get("flawed") is not None and it["run"] in c.final
        )
        c.final[spec["run"]]["bundles"][spec["flawed"]]["state"] = "committed"

    def unsettled(c: PipelineCheck) -> None:
        counts = c.final[done(c)["run"]]["counts"]
        add(counts, "committed", -1)
        add(counts, "unresolved")

    def blocked(c: PipelineCheck) -> None:
        run = first(c.ops["refresh"], lambda it: it["code"] == 0)["run"]
        c.ops["refreshes"][-1]["out"].append(
            {"run": run, "state": "failed", "error": {"message": "for no reason"}, "tables": []}
        )

    def needless_refusal(c: PipelineCheck) -> None:
        error = "`new` is on an earlier fork than `old` in blocks 1000:2000"
        first(c.ops["publish"], lambda it: it["code"] == 0).update(code=2, err=error)

    def needless_gap(c: PipelineCheck) -> None:
        error = "the input has a gap: run `f0000-1` has not written it"
        c.record.append({**done(c), "run": "r0000", "code": 2, "out": None, "err": error})

    def needless_failure(c: PipelineCheck) -> None:
        cause = "this run's input was made before blocks 1000:2000 were retracted"
        c.final[done(c)["run"]]["errors"] = [{"failure": {"cause": cause, "detail": None}}]

    def causeless(c: PipelineCheck, error: str, cause: str) -> None:
        """Gives a refusal with the words of an excuse to a run that had no such cause."""
        run = first(
            c.spec.values(),
            lambda it: it["op"] == "submit" and cause not in c.causes_beside(it, it["t1"]),
        )
        fields = {it: run[it] for it in ("op", "t0", "t1", "space", "table", "kind", "args")}
        # The run itself would count as a writer.
        fields["t1"] = run["t0"]
        c.record.append({**fields, "run": "r0000", "code": 2, "out": None, "err": error})

    yield "P1", "a doubled row", lambda c: add(last(c, "plain")[3], 2)
    yield "P1", "a lost bundle", lambda c: last(c, "priced").pop(5)
    yield "P1", "two runs in a bundle", lambda c: last(c, "plain").append([0, "other", 1, 1, 1, 0])
    yield "P6", "a wrong running total", lambda c: add(last(c, "running")[9], 5)
    yield "P6", "a total that lacks a task's rows", lambda c: last(c, "totals").pop(7)
    yield "P6", "a count that is too high", lambda c: add(last(c, "counts")[0], 3)
    yield "P6", "two runs in a whole table", lambda c: add(last(c, "totals")[0], 1, "x")
    yield "P6", "a wrong value from the lookup", lambda c: add(last(c, "priced")[0], 5)
    yield (
        "P7",
        "a refresh that misses an import",
        lambda c: from_version(c, "running", "running", -2),
    )
    yield "P7", "rows that have not moved", lambda c: from_version(c, "latest", "latest", 0)
    yield "P7", "a retracted fork stays", before_reorg
    yield (
        "P7",
        "bundles spared though the lookup changed",
        lambda c: with_side(c, "priced", version(c, "tokens", 0)),
    )
    yield "P7", "the same, two tables on", lambda c: with_side(c, "totals", version(c, "tokens", 0))
    yield (
        "P7",
        "a join to an old whole table",
        lambda c: with_side(c, "shares", version(c, "logs", 0).counts),
    )
    yield (
        "P7",
        "stale after a refresh",
        lambda c: c.ops["stale"][-1].update(out=[{"start": 0, "end": 1000}]),
    )
    yield "P3", "an older function comes back", lambda c: older_function(c, False)
    yield "P3", "an undone function comes back", lambda c: older_function(c, True)
    yield "P8", "a bundle passes a check that it breaks", passed_check
    yield (
        "P8",
        "a diff counts a row twice",
        lambda c: add(first(c.ops["diff"], lambda it: it["code"] == 0)["out"], "added"),
    )
    yield "P2", "done with an unresolved bundle", unsettled
    yield "P5", "a refused run exists", lambda c: done(c).update(code=2)
    yield (
        "P5",
        "a refused refresh exists",
        lambda c: first(c.ops["refresh"], lambda it: it["code"] == 0).update(code=3),
    )
    yield "A11", "a refresh fails for no documented cause", blocked
    yield "A11", "a publish is refused for a fork that never was", needless_refusal
    yield "A11", "a run is refused for the gap of no refresh", needless_gap
    yield "A11", "a run fails for a reorg that never was", needless_failure
    for error, cause in [("blocks were retracted", "a reorg"), ("is still rewriting", "a writer")]:
        forgery = functools.partial(causeless, error=error, cause=cause)
        yield "A11", f"a run is refused for {cause} that never was", forgery
    yield "A11", "a command hangs", lambda c: done(c).update(code=None)
    yield (
        "L12",
        "verify misses a lost file",
        lambda c: first(c.ops["verify"], lambda it: it.get("lacks") and it["code"] == 1)[
            "out"
        ].update(damaged=[]),
    )
    yield (
        "L10",
        "a current file is collected",
        lambda c: c.ops["store"][0]["keys"].remove(c.ops["store"][0]["live"][0]),
    )
    yield (
        "L11",
        "a partial is never collected",
        lambda c: c.ops["store"][0]["keys"].append("tables/t/0/data/r.0.0/1/partial"),
    )
