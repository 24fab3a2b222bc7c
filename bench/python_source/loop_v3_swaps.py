"""Uniswap V3 swaps, with the price after each."""

import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, hex(address) AS pool, int256_to_text(e.amount0) AS amount0,
       int256_to_text(e.amount1) AS amount1, e.root AS root, e.tick AS tick
FROM (SELECT *, decode_event('Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, uint160 root, uint128 liquidity, int24 tick)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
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
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = batch.to_pylist()
    for swap in rows:
        swap["price"] = int.from_bytes(swap["root"]) ** 2 / 2**192
    return pa.Table.from_pylist(rows, schema=SCHEMA)
