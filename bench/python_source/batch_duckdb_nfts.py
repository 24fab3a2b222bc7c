# /// script
# dependencies = ["duckdb"]
# ///
"""ERC-721 transfers, numbered within their transaction."""

import duckdb
import pyarrow as pa

SOURCE = """
SELECT block_number, transaction_index, log_index, hex(address) AS collection, hex(e.to) AS recipient, e.id AS token_id
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 indexed id)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    query = """
        SELECT * EXCLUDE (transaction_index),
               row_number() OVER (PARTITION BY block_number, transaction_index ORDER BY log_index) AS item
        FROM batch
    """
    with duckdb.connect(config={"threads": 1, "memory_limit": "128MB"}) as db:
        return db.sql(query).to_arrow_table()
