"""The source `logs`: one set of rows, which each edition stores in another way."""

from itertools import pairwise
from pathlib import Path
from random import Random
from typing import Any

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from events import EVENTS, Log, decode, emit

ORDINARY_ROWS = 1000
ADDRESSES = [bytes([n // 2]) * 19 + bytes([255 * (n % 2)]) for n in (0, 1, 2, 3, 255, 256, 511)]
MEMOS = ["", "a", "A", "a ", "é", "twelve bytes", "twelve bytes!", "twelve bytes?", "z" * 90]
KINDS = [-128, -1, 0, 1, 2, 3, 127]
AMOUNTS = [-(2**40), -1, 0, 2**31, 2**32 + 1]
TOPICS = ["topic0", "topic1", "topic2", "topic3"]
SCHEMA = pa.schema(
    dict.fromkeys(["block_number", "log_index", "kind", "amount", "extra"], pa.int64())
    | dict.fromkeys(["address", *TOPICS, "data"], pa.binary())
    | dict.fromkeys(["memo", *(f"hex_{name}" for name in [*TOPICS, "data"])], pa.string())
    | {"flag": pa.bool_(), "price": pa.float64()}
)


def make(rng: Random, bundles: int) -> tuple[pa.Table, pa.Table]:
    """The rows, and the same with a column for each event that holds its decoding."""
    rows: list[dict[str, Any]] = []
    logs: list[Log] = []
    for bundle in range(bundles):
        count = {2: 40 * ORDINARY_ROWS, 5: 0, 7: 3}.get(bundle % 8, ORDINARY_ROWS)
        # A few crowded blocks make partitions that are longer than a batch.
        blocks = [rng.choice([0, 999, 500, 500, *rng.sample(range(1000), 4)]) for _ in range(count)]
        for index, block in enumerate(sorted(blocks)):
            if index % 300 == 0:
                nulls = rng.choice([0, 0, 0.02, 0.5, 1])
                weights = [rng.random() ** 4 for _ in EVENTS]
            logs.append(emit(rng, rng.choices(list(EVENTS.values()), weights)[0]))
            place = {"block_number": bundle * 1000 + block, "log_index": index}
            extra = {"extra": index % 5 if bundle % 8 < 3 else None}
            rows.append(place | extra | values(rng, nulls) | spellings(rng, logs[-1]))
    table = decoded = pa.Table.from_pylist(rows, SCHEMA)
    for name, event in EVENTS.items():
        decoded = decoded.append_column(name, pa.array([decode(event, log) for log in logs]))
    return table, decoded


def values(rng: Random, nulls: float) -> dict[str, Any]:
    row = {
        "address": rng.choice([*ADDRESSES, rng.randbytes(20)]),
        "kind": rng.choice(KINDS),
        "amount": rng.choice([rng.choice(AMOUNTS), rng.randrange(-(2**44), 2**44)]),
        "memo": rng.choice([*MEMOS, f"twelve bytes{rng.getrandbits(40)}"]),
        "flag": rng.random() < 0.3,
        "price": rng.randrange(-400, 400) / 4,
    }
    return {name: value for name, value in row.items() if rng.random() >= nulls}


def spellings(rng: Random, log: Log) -> dict[str, Any]:
    """A log as bytes, and as hex text in either case, with or without `0x`."""
    prefix, case = rng.choice(["0x", "0x", ""]), rng.choice([str.lower, str.lower, str.upper])
    row = dict(zip(TOPICS, log.topics, strict=True)) | {"data": log.data}
    return row | {f"hex_{k}": prefix + case(v.hex()) for k, v in row.items() if v is not None}


def write_edition(rng: Random, table: pa.Table, bundles: int, folder: Path) -> None:
    """Cuts the rows into files that ignore bundles. Some ranges are shards that overlap."""
    folder.mkdir()
    table = table.append_column("edition", pa.repeat(folder.name, table.num_rows))
    cuts = sorted({0, bundles * 1000, *rng.sample(range(0, bundles * 1000, 250), bundles // 2)})
    for start, end in pairwise(cuts):
        block = pc.field("block_number")
        rows = table.filter((block >= start) & (block < end))
        shards = rng.choice([1, 1, 2]) if rows.num_rows > 10 else 1
        for shard in range(shards):
            part = f"_part{shard}" if shards > 1 else ""
            picked = list(range(shard, rows.num_rows, shards))
            if rng.random() < 0.2:
                rng.shuffle(picked)
            file = rows.take(pa.array(picked, pa.int64()))
            if rng.random() < 0.2:
                file = file.sort_by(rng.choice(["topic0", "address", "kind", "memo"]))
            write_file(rng, retyped(rng, file), folder / f"{start}_to_{end - 1}{part}.parquet")


def retyped(rng: Random, table: pa.Table) -> pa.Table:
    """The same values with other widths, in another order, and perhaps without an empty column."""
    widths = {
        "block_number": [pa.int32(), pa.uint32(), pa.int64()],
        "log_index": [pa.uint16(), pa.int32(), pa.uint32()],
        "kind": [pa.int8(), pa.int16(), pa.int32(), pa.int64()],
        "address": [pa.binary(20), pa.binary(), pa.large_binary()],
    }
    fields = []
    for field in rng.sample(list(table.schema), table.num_columns):
        nulls = table[field.name].null_count
        if field.name != "extra" or nulls < table.num_rows:
            kind = rng.choice(widths.get(field.name, [field.type]))
            fields.append(pa.field(field.name, kind, nullable=nulls > 0 or rng.random() < 0.5))
    return table.select([field.name for field in fields]).cast(pa.schema(fields))


def write_file(rng: Random, table: pa.Table, path: Path) -> None:
    group_rows = rng.choice([700, 5000, 1_000_000])
    match rng.randrange(6):
        case 0:
            pl.DataFrame(table).write_parquet(path, row_group_size=group_rows)
        case 1:
            version = rng.choice(["V1", "V2"])
            with duckdb.connect() as database:
                database.register("file", table)
                database.execute(f"COPY file TO '{path}' (PARQUET_VERSION {version})")
        case _:
            chosen = {field.name: rng.choice(encodings(field.type)) for field in table.schema}
            pq.write_table(
                table,
                path,
                row_group_size=group_rows,
                use_dictionary=[name for name, encoding in chosen.items() if not encoding],
                column_encoding={name: encoding for name, encoding in chosen.items() if encoding},
                dictionary_pagesize_limit=rng.choice([200, 4000, 1 << 20]),
                data_page_size=rng.choice([300, 8000, 1 << 20]),
                write_batch_size=rng.choice([37, 1024]),
                data_page_version=rng.choice(["1.0", "2.0"]),
                compression=rng.choice(["none", "snappy", "zstd", "lz4", "gzip"]),
                write_statistics=rng.random() < 0.8,
                write_page_index=rng.random() < 0.5,
                store_schema=rng.random() < 0.5,
            )


def encodings(kind: pa.DataType) -> list[str | None]:
    """None stands for a dictionary."""
    if pa.types.is_boolean(kind):
        return ["PLAIN", "RLE"]
    if pa.types.is_floating(kind):
        return [None, "PLAIN", "BYTE_STREAM_SPLIT"]
    if pa.types.is_integer(kind):
        return [None, None, "PLAIN", "DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT"]
    if pa.types.is_fixed_size_binary(kind):
        return [None, None, "PLAIN", "DELTA_BYTE_ARRAY", "BYTE_STREAM_SPLIT"]
    return [None, None, None, "PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"]
