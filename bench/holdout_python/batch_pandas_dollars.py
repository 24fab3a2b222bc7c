# /// script
# dependencies = ["pandas"]
# ///
"""The median and largest transfer of each dollar coin in each block."""

import pandas as pd
import pyarrow as pa

TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")
USDT = bytes.fromhex("dac17f958d2ee523a2206206994597c13d831ec7")
USDC = bytes.fromhex("a0b86991c6218b36c1d19d4a2e9eb0ce3606eb48")

COLUMNS = ["block_number", "address", "topic0", "data"]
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
    logs = batch.to_pandas()
    coins = logs.loc[logs["address"].isin([USDT, USDC]) & logs["topic0"].eq(TRANSFER)].copy()
    coins["dollars"] = coins["data"].apply(int.from_bytes).astype("float64") / 1e6
    groups = coins.groupby(["block_number", "address"])["dollars"]
    return groups.agg(["count", "median", "max"]).reset_index()
