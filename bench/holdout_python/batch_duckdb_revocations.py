# /// script
# dependencies = ["duckdb"]
# ///
"""ERC-20 approvals, with those of zero marked."""

import duckdb
import pyarrow as pa

APPROVAL = bytes.fromhex("8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925")

COLUMNS = [
    "block_number",
    "log_index",
    "transaction_hash",
    "address",
    "topic0",
    "topic1",
    "topic2",
    "topic3",
    "data",
]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> duckdb.DuckDBPyRelation:
    duckdb.sql("SET threads = 1; SET memory_limit = '128MB'")
    logs = duckdb.from_arrow(batch)
    approvals = logs.filter(
        f"topic0 = unhex('{APPROVAL.hex()}') AND topic3 IS NULL AND octet_length(data) = 32"
    )
    return approvals.project("""
        block_number, log_index, transaction_hash, address AS token,
        lower(right(hex(topic1), 40)) AS owner, lower(right(hex(topic2), 40)) AS spender,
        data = unhex(repeat('00', 32)) AS revokes
    """)
