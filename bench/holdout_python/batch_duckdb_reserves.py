# /// script
# dependencies = ["duckdb"]
# ///
"""Each Uniswap V2 pair's first and last reserves in each block."""

import duckdb
import pyarrow as pa

SYNC = bytes.fromhex("1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1")

COLUMNS = ["block_number", "log_index", "address", "topic0", "data"]
BATCH_ROWS = 16384
STATEFUL = False

connection = duckdb.connect(config={"threads": 1, "memory_limit": "128MB"})
QUERY = """
    SELECT block_number, address AS pair, count(*) AS updates,
           arg_min(data, log_index) AS opening, arg_max(data, log_index) AS closing
    FROM logs
    WHERE topic0 = $event AND octet_length(data) = 64
    GROUP BY 1, 2
"""


def transform(batch: pa.RecordBatch) -> pa.Table:
    return connection.register("logs", batch).sql(QUERY, params={"event": SYNC}).to_arrow_table()
