# /// script
# dependencies = ["eth-abi"]
# ///
"""Uniswap V3 swaps, with the price after each."""

import pyarrow as pa
from eth_abi.abi import decode

V3_SWAP = bytes.fromhex("c42079f94a6350d7e6235f29174924f928cc2ac818eb64fed8004e115fbcca67")

COLUMNS = ["block_number", "log_index", "address", "topic0", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("pool", pa.string()),
        ("amount0", pa.string()),
        ("amount1", pa.string()),
        ("price", pa.float64()),
        ("tick", pa.int64()),
    ]
)


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = []
    for log in batch.to_pylist():
        if log["topic0"] != V3_SWAP or len(log["data"]) != 160:
            continue
        amount0, amount1, root, _, tick = decode(
            ["int256", "int256", "uint160", "uint128", "int24"], log["data"]
        )
        rows.append(
            {
                "block_number": log["block_number"],
                "log_index": log["log_index"],
                "pool": "0x" + log["address"].hex(),
                "amount0": str(amount0),
                "amount1": str(amount1),
                "price": root**2 / 2**192,
                "tick": tick,
            }
        )
    return pa.Table.from_pylist(rows, schema=SCHEMA)
