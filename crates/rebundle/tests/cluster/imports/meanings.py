"""Writes files whose types do not say what their columns hold."""

from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq


def write(name, columns, first=0, writer=None, **options):
    rows = len(next(iter(columns.values())))
    file = Path(f"{name}.parquet")
    file.parent.mkdir(parents=True, exist_ok=True)
    table = pa.table({"block_number": range(first, first + rows)} | columns)
    pq.write_table(table, file, store_schema=False, **options)
    if writer:
        own = pq.read_metadata(file).created_by.encode()
        file.write_bytes(file.read_bytes().replace(own, writer.ljust(len(own))))


def decimals(*values):
    words = pa.py_buffer(b"".join(value.to_bytes(32, "little") for value in values))
    return pa.Array.from_buffers(pa.decimal256(76, 0), len(values), [None, words])


FIVE = b"0x%064x" % 5
write("empty/a", {"x": [FIVE, b""]})
write("unbounded/a", {"x": [FIVE, b"0x"]}, write_statistics=False)
write("bare/a", {"x": [FIVE[2:], b""]}, writer=b"ClickHouse version 24", write_statistics=False)
write("nulls/a", {"x": pa.array([None], pa.binary())})
write("later/b", {"x": [FIVE]}, first=1)
write("bytes/a", {"x": [b"\xff"]})
write("text/b", {"x": [FIVE.decode()]}, first=2)
for folder, pair in [("text_first", [FIVE.decode(), FIVE]), ("text_last", [FIVE, FIVE.decode()])]:
    for first, (name, value) in enumerate(zip("ab", pair, strict=True)):
        write(f"{folder}/{name}", {"x": [value]}, first=first)

backward = pa.array([(5).to_bytes(32, "little")], pa.binary(32))
write("backward/a", {"x": backward})
write("converted/a", {"x": pa.array([(5).to_bytes(32)] * 2, pa.binary(32))})
write("clickhouse/a", {"x": backward}, writer=b"ClickHouse version 24")

write("small/a", {"x": decimals(5)}, writer=b"substreams-sink-files")
write("unlimited/b", {"x": decimals(2**256 - 1)}, first=1, writer=b"substreams-sink-files")
write("large/a", {"x": decimals(2**255)})
UNLIMITED = decimals(2**256 - 1)
for name, nested in {
    "list": pa.ListArray.from_arrays([0, 1], UNLIMITED),
    "struct": pa.StructArray.from_arrays([UNLIMITED], ["amount"]),
    "map": pa.MapArray.from_arrays([0, 1], pa.array(["a"]), UNLIMITED),
    "small": pa.ListArray.from_arrays([0, 1], decimals(5)),
}.items():
    write(f"nested_{name}/a", {"x": nested}, writer=b"substreams-sink-files")
write("signed/a", {"x": decimals(2**256 - 1)})

write("unsigned/a", {"x": pa.array([2**63 + 5], pa.uint64())})
write("modest/a", {"x": pa.array([5], pa.uint64())})
write("int64/b", {"x": [-1]}, first=1)

for first, field in enumerate(["gasUsed", "gas_used"]):
    calls = pa.map_(pa.string(), pa.struct([(field, pa.int64())]))
    write(f"maps/{field}", {"x": pa.array([[("swap", {field: 1})]], calls)}, first=first)
write("hive/chain=base/a", {"x": [1]})
write("hive/chain=eth/a", {"x": [1], "chain": ["eth"]}, first=1)

for name in ["days", "years"]:
    rows = f"select range as block_number, [interval 2 {name}] as x from range(100)"
    duckdb.execute(f"copy ({rows}) to '{name}.parquet'")
