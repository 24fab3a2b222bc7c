# /// script
# dependencies = ["duckdb"]
# ///
"""Each token's transfers and recipients in each block."""

import duckdb
import pyarrow as pa

SOURCE = """
SELECT block_number, address AS token, e.to AS recipient
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False

db = duckdb.connect()
db.execute("SET threads = 1; SET memory_limit = '128MB'")


def transform(batch: pa.RecordBatch) -> pa.Table:
    db.register("batch", batch)
    query = """
        SELECT block_number, token, count(*) AS transfers, count(DISTINCT recipient) AS recipients
        FROM batch
        GROUP BY ALL
    """
    return db.sql(query).to_arrow_table()
