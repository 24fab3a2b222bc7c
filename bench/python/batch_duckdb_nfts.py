# /// script
# dependencies = ["duckdb"]
# ///
"""ERC-721 transfers, numbered within their transaction."""

import duckdb
import pyarrow as pa

TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")

COLUMNS = [
    "block_number",
    "transaction_index",
    "log_index",
    "address",
    "topic0",
    "topic2",
    "topic3",
]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    query = """
        SELECT block_number, log_index, '0x' || lower(hex(address)) AS collection,
               '0x' || lower(hex(topic2))[25:] AS recipient, topic3 AS token_id,
               row_number() OVER (PARTITION BY block_number, transaction_index ORDER BY log_index) AS item
        FROM batch
        WHERE topic0 = ? AND topic3 IS NOT NULL
    """
    with duckdb.connect(config={"threads": 1, "memory_limit": "128MB"}) as db:
        return db.sql(query, params=[TRANSFER]).to_arrow_table()
