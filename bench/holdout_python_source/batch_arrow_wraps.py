"""Ether that was wrapped or unwrapped."""

import pyarrow as pa
import pyarrow.compute as pc

DEPOSIT = bytes.fromhex("e1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c")

SOURCE = """
SELECT block_number, log_index, transaction_hash, topic0, to_address(topic1) AS account, data AS wad
FROM logs
WHERE address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
  AND topic0 IN (0xe1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c,
                 0x7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65)
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.RecordBatch:
    action = pc.if_else(pc.equal(batch["topic0"], DEPOSIT), "wrap", "unwrap")
    return batch.drop_columns("topic0").append_column("action", action)
