# /// script
# dependencies = ["duckdb"]
# ///
"""Each Uniswap V2 pair's first and last reserves in each block."""

import duckdb
import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, address AS pair, data
FROM (SELECT *, decode_event('Sync(uint112 reserve0, uint112 reserve1)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False

connection = duckdb.connect(config={"threads": 1, "memory_limit": "128MB"})
QUERY = """
    SELECT block_number, pair, count(*) AS updates,
           arg_min(data, log_index) AS opening, arg_max(data, log_index) AS closing
    FROM syncs
    GROUP BY 1, 2
"""


def transform(batch: pa.RecordBatch) -> pa.Table:
    return connection.register("syncs", batch).sql(QUERY).to_arrow_table()
