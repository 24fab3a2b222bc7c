"""A seed's tables: a few dozen rows with nulls, ties, duplicates and empty blocks.

They fill two or three bundles. Doubles are small multiples of 1/8, so sums are exact in any order.
"""

import math
from collections.abc import Sequence
from datetime import datetime, timedelta
from decimal import Decimal
from enum import Enum, auto
from itertools import pairwise
from pathlib import Path
from random import Random
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq


class Type(Enum):
    INT = auto()
    DOUBLE = auto()
    DECIMAL = auto()
    TEXT = auto()
    BOOL = auto()
    ADDRESS = auto()
    HASH = auto()
    DATE = auto()
    TIME = auto()
    LIST = auto()


BLOCKS = [997, 998, 999, 1000, 1001, 1002, 1004, 1005, 1999]
BUNDLES = [0, 1, 2]
ADDRESSES = [bytes([byte]) * 20 for byte in (0x00, 0x11, 0xA0, 0xFF)]
TEXTS = ["swap", "swap", "mint", "Mint", "", "a_b%", "12", "-3", " 7", "été", "a longer swap text"]
MIDNIGHT = datetime(2024, 2, 29)

_SHARED = {"block_number": Type.INT, "id": Type.INT, "address": Type.ADDRESS, "value": Type.INT}
_EVENT = {**_SHARED, "transaction_hash": Type.HASH, "kind": Type.TEXT}
COLUMNS = {
    "blocks": {
        "block_number": Type.INT,
        "block_hash": Type.HASH,
        "miner": Type.ADDRESS,
        "gas": Type.INT,
        "time": Type.TIME,
        "price": Type.DOUBLE,
    },
    "txs": {
        **_EVENT,
        "block_hash": Type.HASH,
        "gas": Type.INT,
        "fee": Type.DECIMAL,
        "ok": Type.BOOL,
    },
    "logs": {**_EVENT, "price": Type.DOUBLE, "tags": Type.LIST, "time": Type.TIME},
    "pools": {**_SHARED, "kind": Type.TEXT, "fee": Type.DECIMAL, "day": Type.DATE},
}
# The columns that tell a table's rows apart. `pools` has rows that are equal.
KEYS = {"blocks": ["block_number"], "txs": ["id"], "logs": ["block_number", "id"], "pools": None}


def make(seed: int) -> dict[str, pa.Table]:
    rng = Random(f"data {seed}")
    nulls = rng.choice([0.0, 0.15, 0.15, 0.35])
    doubles = [0.0, 0.5, 0.5, -1.25, 2.0, 2.5, 3.875, 100.0]
    doubles += rng.choice([[], [], [-0.0], [-0.0, math.nan, math.inf]])
    last = rng.choice([1999, 1999, 1999, 2000])
    pools: dict[Type, Sequence[Any]] = {
        Type.INT: [0, 1, 1, 2, 2, 3, 5, 7, 100],
        Type.DOUBLE: doubles,
        Type.DECIMAL: [Decimal(it) for it in ("0.00", "1.00", "1.25", "-2.50", "0.05", "99.99")],
        Type.TEXT: TEXTS,
        Type.BOOL: [True, False],
        Type.ADDRESS: ADDRESSES,
        Type.DATE: [(MIDNIGHT + timedelta(days=it)).date() for it in (-60, -1, 0, 0, 1, 307)],
        Type.TIME: [MIDNIGHT + timedelta(seconds=it) for it in (-1, 0, 0, 12, 3600, 90000.5)],
        Type.LIST: [[], [1], [2, 1], [1, 1, 3], [None, 2]],
    }
    values = [*pools[Type.INT], -1, -7, *rng.choice([[], [], [], [2_000_000_000]])]

    def row(table: str, block: int, **known: Any) -> dict[str, Any]:
        known |= {"block_number": block, "block_hash": block.to_bytes(32)}

        def cell(name: str, type: Type) -> Any:
            if name in known:
                return known[name]
            pool = values if name == "value" else pools[type]
            return None if rng.random() < nulls else rng.choice(pool)

        return {name: cell(name, type) for name, type in COLUMNS[table].items()}

    def blocks(count: int) -> list[int]:
        """Each table covers every bundle, or a run would be refused for the gap."""
        used = rng.sample(BLOCKS, 6)
        return sorted([999, 1001, last, *rng.choices(used, k=count)])

    def transaction(block: int, number: int) -> bytes:
        return number.to_bytes(16) + block.to_bytes(16)

    tx_blocks, log_blocks = blocks(14), blocks(20)
    rows = {
        "blocks": [row("blocks", block) for block in sorted({*BLOCKS, last}) if block != 1002],
        "txs": [
            row(
                "txs",
                block,
                id=at,
                transaction_hash=transaction(block, at - tx_blocks.index(block)),
            )
            for at, block in enumerate(tx_blocks)
        ],
        "logs": [
            row(
                "logs",
                block,
                id=at - log_blocks.index(block),
                transaction_hash=transaction(block, rng.randrange(3)),
            )
            for at, block in enumerate(log_blocks)
        ],
        "pools": [row("pools", block) for block in [997, last, *rng.choices(BLOCKS, k=4)]],
    }
    # Traces of rewards have no transaction.
    for log in rng.sample(rows["logs"], rng.choice([0, 0, 0, 3])):
        log["transaction_hash"] = None
    rows["pools"] += rng.choices(rows["pools"], k=3)
    if rng.random() < 0.3:
        for table in rows.values():
            rng.shuffle(table)
    return {name: pa.Table.from_pylist(rows[name], _schema(rng, name)) for name in COLUMNS}


def _schema(rng: Random, table: str) -> pa.Schema:
    stored = {
        Type.INT: [pa.int64(), pa.int64(), pa.int64(), pa.int32(), pa.uint32(), pa.uint64()],
        Type.DOUBLE: [pa.float64()],
        Type.DECIMAL: [pa.decimal128(10, 2), pa.decimal128(20, 2)],
        Type.TEXT: [pa.string(), pa.large_string()],
        Type.BOOL: [pa.bool_()],
        Type.ADDRESS: [pa.binary(), pa.binary(20)],
        Type.HASH: [pa.binary(), pa.binary(32)],
        Type.DATE: [pa.date32()],
        Type.TIME: [pa.timestamp("us"), pa.timestamp("ms")],
        Type.LIST: [pa.list_(pa.int64())],
    }
    signed = [pa.int64(), pa.int32()]
    return pa.schema(
        (name, rng.choice(signed if name == "value" else stored[type]))
        for name, type in COLUMNS[table].items()
    )


def write(seed: int, tables: dict[str, pa.Table], folder: Path) -> None:
    """Each table goes in a folder of its name, in files that need not end where bundles do."""
    rng = Random(f"files {seed}")
    for name, table in tables.items():
        (folder / name).mkdir(parents=True)
        cuts = [] if name == "pools" else rng.sample(range(1, len(table)), rng.choice([0, 0, 1]))
        for start, end in pairwise([0, *cuts, len(table)]):
            file = folder / name / f"part-{start}.parquet"
            pq.write_table(table[start:end], file, row_group_size=rng.choice([5, 100]))
