"""The pipelines' chain, their functions, and what each table must hold, worked out with numpy."""

import functools
from collections.abc import Sequence
from typing import Any

import numpy as np
from record import Entry

Array = np.ndarray[Any, Any]
# Each fork's first block and number.
Forks = Sequence[Sequence[int]]
BUNDLES, HOT, KEYS = 24, 2, 120
# Each table's bundled source. `priced` also reads the lookup `tokens` whole, and `shares` the whole table `counts`.
SOURCE = {
    "plain": "logs",
    "priced": "plain",
    "running": "plain",
    "totals": "priced",
    "counts": "logs",
    "shares": "logs",
    "latest": "logs",
    "hashed": "logs",
}
WHOLE = ("totals", "counts")
PROJECT = ("plain", "priced", "running", "totals", "counts", "shares")
ROW = "s.block_number, s.log_index, s.f, s.k, s.val"
PLACE, WEIGHT = "block_number * 131 + log_index * 17 + f", "(val % 13 + 1)"
PYTHON = """import time, pyarrow as pa
SOURCE = "select block_number, log_index, f, k, val from {space}.logs"
BATCH_ROWS, STATEFUL = 8192, False
def transform(batch):
    time.sleep({pause})
    batch = batch.append_column("made", pa.array(["{tag}"] * len(batch), pa.string()))
    return batch.append_column("x", pa.array([0] * len(batch), pa.int64()))
"""


def sql(table: str, tag: str) -> str:
    """Every function adds its tag to the column `made`, so a row names all the runs behind it.

    The `+ k - k` hides that each group lies in one bundle, or `totals` would be refused for having no block column.
    """
    own, more, none = f"'{tag}' as made", f"s.made || '/{tag}' as made", "cast(0 as bigint) as x"
    return {
        "plain": f"select {ROW}, {own}, {none} from logs s",
        "priced": f"select {ROW}, {more}, coalesce(t.rate, 0) as x from plain s left join tokens t on t.k = s.k",
        "running": f"select {ROW}, {more}, cast(sum(val) over (partition by val % 97 order by block_number, log_index) as bigint) as x from plain s",
        "totals": f"select (block_number + k - k) / 1000 as b, val % 2003 as g, {more}, count(*) as n, cast(sum(val) as bigint) as val, "
        f"cast(sum({PLACE}) as bigint) as p, cast(sum(x * {WEIGHT}) as bigint) as x from priced s group by 1, 2, 3",
        "counts": f"select k, count(*) as n, {own} from logs s group by k",
        "shares": f"select {ROW}, {own}, coalesce(c.n, 0) as x from logs s left join counts c on c.k = s.k",
        "latest": f"select {ROW}, {own}, {none} from logs s qualify row_number() over (partition by val % 4999 order by block_number desc, log_index desc) = 1",
        "hashed": f"select {ROW}, {own}, min(block_number) over (partition by block_hash) - block_number as x from logs s",
    }[table]


def summary(table: str, name: str, divided: str = "/") -> str:
    """SQL for what a read notes: each bundle's makers, its count and three sums."""
    if table == "tokens":
        return f"select k as b, '' as m, count(*) as n, sum(rate) as v, 0 as p, 0 as x from {name} group by 1"
    if table == "counts":
        return f"select k as b, made as m, count(*) as n, sum(n) as v, 0 as p, 0 as x from {name} group by 1, 2"
    if table == "totals":
        return f"select b, made as m, sum(n) as n, sum(val) as v, sum(p) as p, sum(x) as x from {name} group by 1, 2"
    made, x = ("''", "0") if table == "logs" else ("made", f"sum(x * {WEIGHT})")
    return f"select block_number {divided} 1000 as b, {made} as m, count(*) as n, sum(val) as v, sum({PLACE}) as p, {x} as x from {name} group by 1, 2"


def fork_of(forks: Forks, blocks: Array) -> Array:
    starts, numbers = map(np.array, zip(*forks, strict=False))
    return numbers[np.maximum(np.searchsorted(starts, blocks, "right") - 1, 0)]


def logs(forks: Forks, start: int, end: int) -> dict[str, Array]:
    blocks = np.arange(start, end, dtype=np.int64)
    f = fork_of(forks, blocks)
    each = np.where(blocks // 1000 == HOT, 70, (blocks * 7 + f) % 3 + 1)
    index = np.arange(each.sum()) - np.repeat(np.cumsum(each) - each, each)
    blocks, f = np.repeat(blocks, each), np.repeat(f, each)
    k = (blocks // 3000 * 4 + (blocks // 250 + index) % 4) % KEYS
    return {
        "block_number": blocks,
        "log_index": index,
        "f": f,
        "k": k,
        "val": (blocks * 104729 + index * 2654435761 + f * 7919) % 1_000_003,
    }


class Version:
    """One version of `logs`."""

    def __init__(self, forks: Forks, end: int) -> None:
        self.rows = logs(forks, 0, end)
        self.bundle, self.weight = self.rows["block_number"] // 1000, self.rows["val"] % 13 + 1
        self.counts = dict(enumerate(np.bincount(self.rows["k"]).tolist()))
        self.sums, self.weights = functools.cache(self.sum_up), functools.cache(self.weigh)

    def sum_up(self, kind: str) -> dict[int, tuple[int, ...]]:
        """By bundle: the count, and the sums of values, of places and, for `running`, of the weighted running totals."""
        rows, val = self.rows, self.rows["val"]
        keep, x = np.ones(len(val), np.int64), np.zeros(len(val), np.int64)
        if kind == "running":
            for group in range(97):
                x[val % 97 == group] = np.cumsum(val[val % 97 == group])
        elif kind == "latest":
            keep[:] = 0
            keep[len(val) - 1 - np.unique((val % 4999)[::-1], return_index=True)[1]] = 1
        bundles, starts = np.unique(self.bundle, return_index=True)
        columns: list[Any] = [
            1,
            val,
            rows["block_number"] * 131 + rows["log_index"] * 17 + rows["f"],
            x * self.weight,
        ]
        found = zip(*(np.add.reduceat(it * keep, starts).tolist() for it in columns), strict=False)
        return {bundle: its for bundle, its in zip(bundles.tolist(), found, strict=False) if its[0]}

    def weigh(self, bundle: int) -> list[tuple[int, int]]:
        part = slice(*np.searchsorted(self.bundle, [bundle, bundle + 1]))
        return [
            (k, int(w))
            for k, w in enumerate(np.bincount(self.rows["k"][part], self.weight[part]))
            if w
        ]

    def joined(self, bundle: int, side: dict[int, int]) -> int:
        return sum(weight * side.get(k, 0) for k, weight in self.weights(bundle))

    def gives(
        self, table: str, bundle: int, got: tuple[int, ...] | None, sides: list[dict[int, int]]
    ) -> bool:
        """Whether a table's bundle has the sums of this version, joined to one of `sides`."""
        kind = table if table in ("running", "latest") else "rows"
        want = self.sums(kind).get(bundle)
        if not want or not got or kind != "rows":
            return want == got
        return want[:3] == got[:3] and any(self.joined(bundle, side) == got[3] for side in sides)


def imported(version: Entry) -> Any:
    """The rates of a version of `tokens`, or the `Version` of `logs`."""
    if version["table"] == "tokens":
        return dict(version["rates"])
    return made(tuple(map(tuple, version["forks"])), version["end"])


@functools.cache
def made(forks: Forks, end: int) -> Version:
    return Version(forks, end)
