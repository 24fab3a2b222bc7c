"""Writes files with the types and the writer's name that ClickHouse gives them."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq


def write(name, columns, writer=b"ClickHouse version 26.12.1", first=1):
    rows = len(next(iter(columns.values())))
    blocks = {"block_number": pa.array(range(first, first + rows), pa.uint64())}
    file = Path(name)
    file.parent.mkdir(exist_ok=True)
    pq.write_table(pa.table(blocks | columns), file, store_schema=False, row_group_size=2)
    own = pq.read_metadata(file).created_by.encode()
    file.write_bytes(file.read_bytes().replace(own, writer.ljust(len(own))[: len(own)]))


def integers(values, width):
    words = [None if n is None else n.to_bytes(width, "little", signed=n < 0) for n in values]
    return pa.array(words, pa.binary(width))


hashes = [b"0x" + b"ab" * 32, b"0x" + b"01" * 32, bytes(66), None]
write(
    "text/a.parquet",
    {
        "hash": pa.array(hashes, pa.binary(66)),
        "input": [b"0x", b"0xdeadbeef", b"", None],
        "bare": pa.array([b"AB" * 20] * 4, pa.binary(40)),
        "topics": pa.array([hashes[:2], [], None, hashes[:1]], pa.list_(pa.binary(66))),
        "address": pa.array([b"\xab" * 20, bytes(20), b"0x" + b"1" * 18, None], pa.binary(20)),
    },
)
write("text/b.parquet", {"hash": pa.array([None], pa.binary(66))}, first=5)
write("later/c.parquet", {"hash": pa.array([None], pa.binary(66))}, first=6)
# Before it had a writer of its own, and with one file whose few bytes only look like text.
write("old/a.parquet", {"hash": hashes[:2], "input": [b"0x12", b"0x34"]}, b"parquet-cpp")
write("old/b.parquet", {"hash": hashes[:1], "input": [b"\xff\0"]}, b"parquet-cpp", first=5)
write(
    "numbers/a.parquet",
    {
        "value": integers([15 * 10**17, 256, None, 2**256 - 2], 32),
        "change": integers([-5, 5, 0, None], 32),
        "gas": integers([7, 256, 0, 1], 16),
        "hash": pa.array([bytes(range(32))] * 4, pa.binary(32)),
    },
)
write("nested/a.parquet", {"values": pa.array([[bytes(32)]], pa.list_(pa.binary(32)))})
