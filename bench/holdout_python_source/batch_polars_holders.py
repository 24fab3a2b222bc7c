# /// script
# dependencies = ["polars"]
# ///
"""How often each wallet sent and received each token, by block."""

import polars as pl
import pyarrow as pa

SOURCE = """
SELECT block_number, address, e.from AS sender, e.to AS recipient
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pl.DataFrame:
    sides = pl.LazyFrame(batch).unpivot(["sender", "recipient"], index=["block_number", "address"])
    sent = pl.col("variable") == "sender"
    return (
        sides.group_by("block_number", "address", wallet="value")
        .agg(sent=sent.sum(), received=(~sent).sum())
        .collect()
    )
