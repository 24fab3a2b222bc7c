# /// script
# dependencies = ["pandas"]
# ///
"""The median and largest transfer of each dollar coin in each block."""

import pandas as pd
import pyarrow as pa

SOURCE = """
SELECT block_number, address, uint256_to_double(e.value) AS units
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
  AND address IN (0xdac17f958d2ee523a2206206994597c13d831ec7, 0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48)
"""
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("address", pa.binary()),
        ("count", pa.int64()),
        ("median", pa.float64()),
        ("max", pa.float64()),
    ]
)
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pd.DataFrame:
    coins = batch.to_pandas()
    coins["dollars"] = coins["units"] / 1e6
    groups = coins.groupby(["block_number", "address"])["dollars"]
    return groups.agg(["count", "median", "max"]).reset_index()
