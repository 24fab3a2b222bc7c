"""The geometric mean of each Uniswap V2 pair's reserves."""

import math

import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, hex(address) AS pair, e.reserve0 * e.reserve1 AS product
FROM (SELECT *, decode_event('Sync(uint112 reserve0, uint112 reserve1)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("pair", pa.string()),
        ("liquidity", pa.string()),
    ]
)
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    syncs = [
        row | {"liquidity": str(math.isqrt(int.from_bytes(row["product"])))}
        for row in batch.to_pylist()
    ]
    return pa.Table.from_pylist(syncs, SCHEMA)
