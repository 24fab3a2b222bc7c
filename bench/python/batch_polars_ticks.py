# /// script
# dependencies = ["polars"]
# ///
"""The range of ticks that each Uniswap V3 pool traded at in each block."""

import polars as pl
import pyarrow as pa

V3_SWAP = bytes.fromhex("c42079f94a6350d7e6235f29174924f928cc2ac818eb64fed8004e115fbcca67")

COLUMNS = ["block_number", "address", "topic0", "data"]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pl.DataFrame:
    tick = pl.col("data").bin.slice(156, 4).bin.reinterpret(dtype=pl.Int32, endianness="big")
    return (
        pl.LazyFrame(batch)
        .filter(pl.col("topic0") == V3_SWAP, pl.col("data").bin.size() == 160)
        .with_columns(tick=tick)
        .group_by("block_number", pool="address")
        .agg(low=pl.min("tick"), high=pl.max("tick"), swaps=pl.len())
        .collect()
    )
