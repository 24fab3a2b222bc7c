# /// script
# dependencies = ["polars"]
# ///
"""Uniswap V2 swaps, with their direction and their place in the transaction."""

import polars as pl
import pyarrow as pa

SOURCE = """
SELECT block_number, transaction_index, log_index, address, e.to AS trader,
       uint256_to_double(e.in0) AS in0, uint256_to_double(e.in1) AS in1,
       uint256_to_double(e.out0) AS out0, uint256_to_double(e.out1) AS out1
FROM (SELECT *, decode_event('Swap(address indexed sender, uint256 in0, uint256 in1, uint256 out0, uint256 out1, address indexed to)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pl.DataFrame:
    return pl.DataFrame(batch).select(
        "block_number",
        "log_index",
        paid=pl.col("in0") + pl.col("in1"),
        got=pl.col("out0") + pl.col("out1"),
        sells=pl.col("in0") > 0,
        pair=pl.col("address").bin.encode("hex"),
        trader=pl.col("trader").bin.encode("hex"),
        hop=pl.col("log_index").rank("ordinal").over("block_number", "transaction_index"),
    )
