"""What the buyer paid in each Seaport order, and how much of it went to others than the seller."""

import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, hex(e.recipient) AS buyer, e.consideration AS consideration
FROM (SELECT *, decode_event('OrderFulfilled(bytes32 orderHash, address indexed offerer, address indexed zone, address recipient, (uint8 kind, address token, uint256 id, uint256 amount)[] offer, (uint8 kind, address token, uint256 id, uint256 amount, address payee)[] consideration)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("buyer", pa.string()),
        ("price", pa.string()),
        ("fees", pa.string()),
    ]
)
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    sales = []
    for row in batch.to_pylist():
        paid = [int.from_bytes(item["amount"]) for item in row["consideration"] if item["kind"] < 2]
        sales.append(row | {"price": str(sum(paid)), "fees": str(sum(paid[1:]))})
    return pa.Table.from_pylist(sales, SCHEMA)
