# /// script
# dependencies = ["polars"]
# ///
"""ERC-20 transfers as hex text, with mints and burns marked."""

import polars as pl
import pyarrow as pa

NOBODY = "0x" + "0" * 40

SOURCE = """
SELECT block_number, log_index, hex(transaction_hash) AS tx_hash, hex(address) AS token,
       hex(e.from) AS sender, hex(e.to) AS recipient, e.value AS amount
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pl.DataFrame:
    return pl.DataFrame(batch).with_columns(
        kind=pl.when(sender=NOBODY)
        .then(pl.lit("mint"))
        .when(recipient=NOBODY)
        .then(pl.lit("burn"))
        .otherwise(pl.lit("transfer"))
    )
