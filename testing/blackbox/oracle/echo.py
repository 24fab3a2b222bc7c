"""The start of a Python function that gives its input back, and fails if the slot misleads it."""

import sys
from collections.abc import Iterator

import pyarrow as pa


class Echo:
    def __init__(self, run: str, columns: list[str], held: int) -> None:
        owner = vars(sys).setdefault("black_box_run", run)
        assert owner == run, f"this process has served {owner}"
        self.run, self.columns, self.held = run, columns, held
        self.kept: list[tuple[pa.RecordBatch, bytes]] = []

    def transform(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        blocks = batch["block_number"].to_pylist()
        assert blocks and blocks == sorted(blocks), "a batch is empty or out of order"
        assert len(blocks) <= 16_384 or blocks[0] == blocks[-1], f"a batch has {len(blocks)} rows"
        for earlier, copy in self.kept:
            assert earlier.serialize().to_pybytes() == copy, "a batch changed while it was kept"
        self.kept = [(batch, batch.serialize().to_pybytes()), *self.kept][: self.held]
        return self.labelled(batch)

    def transform_bundle(self, logs: pa.RecordBatchReader) -> Iterator[pa.RecordBatch]:
        yield from map(self.labelled, list(logs) if self.held else logs)

    def labelled(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        batch = batch.select(self.columns).rename_columns({"edition": "input"})
        return batch.append_column("run", pa.repeat(self.run, batch.num_rows))
