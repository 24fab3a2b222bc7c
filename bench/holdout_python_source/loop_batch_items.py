"""A row for each item of an ERC-1155 batch."""

import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, address, e.to AS receiver, e.ids AS ids, e.amounts AS amounts
FROM (SELECT *, decode_event('TransferBatch(address indexed operator, address indexed from, address indexed to, uint256[] ids, uint256[] amounts)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("collection", pa.string()),
        ("receiver", pa.string()),
        ("token_id", pa.string()),
        ("copies", pa.int64()),
    ]
)
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    items = []
    for block, index, address, to, ids, values in zip(*batch.to_pydict().values(), strict=True):
        for token_id, copies in zip(
            map(int.from_bytes, ids), map(int.from_bytes, values), strict=True
        ):
            items.append((block, index, address.hex(), to.hex(), str(token_id), copies))
    return pa.Table.from_pylist(
        [dict(zip(SCHEMA.names, item, strict=True)) for item in items], SCHEMA
    )
