"""Registrations of names, of which few logs are one."""

import pyarrow as pa

SOURCE = """
SELECT block_number, e.name AS name, hex(e.owner) AS owner, e.cost + e.premium AS wei
FROM (SELECT *, decode_event('NameRegistered(string name, bytes32 indexed label, address indexed owner, uint256 cost, uint256 premium, uint256 expires)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("name", pa.string()),
        ("is_ascii", pa.bool_()),
        ("owner", pa.string()),
        ("ether", pa.float64()),
    ]
)
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = batch.to_pylist()
    for log in rows:
        log["is_ascii"] = log["name"].isascii()
        log["name"] += ".eth"
        log["ether"] = int.from_bytes(log["wei"]) / 10**18
    return pa.Table.from_pylist(rows, schema=SCHEMA)
