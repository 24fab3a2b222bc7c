# /// script
# dependencies = ["eth-abi"]
# ///
"""The geometric mean of each Uniswap V2 pair's reserves."""

import math
from typing import Any

import pyarrow as pa
from eth_abi.abi import decode

SYNC = bytes.fromhex("1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1")

COLUMNS = ["block_number", "log_index", "address", "topic0", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("pair", pa.string()),
        ("liquidity", pa.string()),
    ]
)


def transform(batch: pa.RecordBatch) -> pa.Table:
    def decoded(row: dict[str, Any]) -> dict[str, Any]:
        reserve0, reserve1 = decode(["uint112", "uint112"], row["data"])
        return row | {
            "pair": "0x" + row["address"].hex(),
            "liquidity": str(math.isqrt(reserve0 * reserve1)),
        }

    syncs = (row for row in batch.to_pylist() if row["topic0"] == SYNC and len(row["data"]) == 64)
    return pa.Table.from_pylist(list(map(decoded, syncs)), SCHEMA)
