# /// script
# dependencies = ["duckdb"]
# ///
"""ERC-20 approvals, with those of zero marked."""

import duckdb
import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, transaction_hash, address AS token, hex(e.owner) AS owner, hex(e.spender) AS spender, data
FROM (SELECT *, decode_event('Approval(address indexed owner, address indexed spender, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> duckdb.DuckDBPyRelation:
    duckdb.sql("SET threads = 1; SET memory_limit = '128MB'")
    return duckdb.from_arrow(batch).project("""
        block_number, log_index, transaction_hash, token, owner[3:] AS owner, spender[3:] AS spender,
        data = unhex(repeat('00', 32)) AS revokes
    """)
