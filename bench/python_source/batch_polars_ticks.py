# /// script
# dependencies = ["polars"]
# ///
"""The range of ticks that each Uniswap V3 pool traded at in each block."""

import polars as pl
import pyarrow as pa

SOURCE = """
SELECT block_number, address AS pool, e.tick AS tick
FROM (SELECT *, decode_event('Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, uint160 root, uint128 liquidity, int24 tick)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pl.DataFrame:
    return (
        pl.DataFrame(batch)
        .group_by("block_number", "pool")
        .agg(low=pl.min("tick"), high=pl.max("tick"), swaps=pl.len())
    )
