"""Uniswap V2 swaps, with each side's net amount."""

import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, hex(transaction_hash) AS tx_hash, hex(address) AS pair, hex(e.to) AS recipient,
       e.in0 AS in0, e.in1 AS in1, e.out0 AS out0, e.out1 AS out1
FROM (SELECT *, decode_event('Swap(address indexed sender, uint256 in0, uint256 in1, uint256 out0, uint256 out1, address indexed to)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("tx_hash", pa.string()),
        ("pair", pa.string()),
        ("recipient", pa.string()),
        ("net0", pa.string()),
        ("net1", pa.string()),
    ]
)
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = batch.to_pylist()
    for swap in rows:
        swap["net0"] = str(int.from_bytes(swap["in0"]) - int.from_bytes(swap["out0"]))
        swap["net1"] = str(int.from_bytes(swap["in1"]) - int.from_bytes(swap["out1"]))
    return pa.Table.from_pylist(rows, schema=SCHEMA)
