"""Writes a file with values, and before it one whose writer had to guess every column's type."""

import datetime
import decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

VALUES = {
    "fee": 7,
    "price": 0.5,
    "exact": decimal.Decimal("1.25"),
    "name": "swap",
    "topic0": "0x" + "ab" * 32,
    "data": b"\xff" * 32,
    "ok": True,
    "time": datetime.datetime(2024, 1, 1),
    "ids": [1, 2],
}
GUESSES = {"text": pa.string(), "double": pa.float64(), "int": pa.int32(), "bytes": pa.binary()}


def write(folder: str, block: int, columns: dict[str, object]) -> None:
    Path(folder).mkdir(exist_ok=True)
    pq.write_table(pa.table({"block_number": [block]} | columns), f"{folder}/{block}.parquet")


values: dict[str, object] = {name: [value] for name, value in VALUES.items()}
for block, (kind, guess) in enumerate(GUESSES.items()):
    nulls: dict[str, object] = {name: pa.nulls(1, guess) for name in VALUES}
    write("all", block, nulls)
    write(kind, block, nulls)
    write("late", 5 + block, nulls)
write("all", 4, values)
write("values", 4, values)
write("words", 3, {"fee": ["seven"]})
