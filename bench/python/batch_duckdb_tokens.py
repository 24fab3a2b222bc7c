# /// script
# dependencies = ["duckdb"]
# ///
"""Each token's transfers and recipients in each block."""

import duckdb
import pyarrow as pa

TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")

COLUMNS = ["block_number", "address", "topic0", "topic2", "topic3", "data"]
BATCH_ROWS = 16384
STATEFUL = False

db = duckdb.connect()
db.execute("SET threads = 1; SET memory_limit = '128MB'")


def transform(batch: pa.RecordBatch) -> pa.Table:
    db.register("batch", batch)
    query = """
        SELECT block_number, address AS token, count(*) AS transfers, count(DISTINCT topic2) AS recipients
        FROM batch
        WHERE topic0 = ? AND topic2 IS NOT NULL AND topic3 IS NULL AND octet_length(data) = 32
        GROUP BY ALL
    """
    return db.sql(query, params=[TRANSFER]).to_arrow_table()
