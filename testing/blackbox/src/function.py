"""The start of every Python function that the clients submit. Each adds a `Recipe` and an entry."""

import time
from typing import NamedTuple

import pyarrow as pa

SCHEMA = pa.schema(
    {"block_number": pa.int64(), "n": pa.int64(), "run": pa.string(), "input": pa.string()}
)


class Recipe(NamedTuple):
    run: str
    modulus: int
    factor: int
    empties: int
    poison: int
    weight: int

    def kept(self, batch: pa.RecordBatch) -> list[tuple[int, int, str]]:
        time.sleep(batch.num_rows * self.weight * 4e-6)
        columns = (batch[name].to_pylist() for name in ("block_number", "n", "run"))
        rows = [
            (block, n * self.factor, source)
            for block, n, source in zip(*columns, strict=True)
            if n % self.modulus != 0 and block // 1000 % 4 != self.empties
        ]
        if any(block // 1000 == self.poison for block, _, _ in rows):
            raise ValueError("this bundle is poisoned")
        return rows

    def table(self, rows: list[tuple[int, int, str]]) -> pa.Table:
        named = [{"block_number": b, "n": n, "run": self.run, "input": i} for b, n, i in rows]
        return pa.Table.from_pylist(named, SCHEMA)

    def rows(self, batch: pa.RecordBatch) -> pa.Table:
        return self.table(self.kept(batch))

    def sum(self, source: pa.RecordBatchReader) -> pa.Table:
        rows = [row for batch in source for row in self.kept(batch)]
        if not rows:
            return self.table([])
        blocks, values, sources = zip(*rows, strict=True)
        return self.table([(min(blocks), sum(values), min(sources))])
