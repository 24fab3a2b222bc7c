# /// script
# dependencies = ["polars"]
# ///
"""How often each wallet sent and received each token, by block."""

import polars as pl
import pyarrow as pa

TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")

COLUMNS = ["block_number", "address", "topic0", "topic1", "topic2", "topic3", "n_data_bytes"]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pl.DataFrame:
    moves = pl.LazyFrame(batch).filter(
        pl.col("topic2").is_not_null() & pl.col("topic3").is_null(),
        topic0=TRANSFER,
        n_data_bytes=32,
    )
    sides = moves.unpivot(["topic1", "topic2"], index=["block_number", "address"])
    sent = pl.col("variable") == "topic1"
    return (
        sides.group_by("block_number", "address", wallet=pl.col("value").bin.tail(20))
        .agg(sent=sent.sum(), received=(~sent).sum())
        .collect()
    )
