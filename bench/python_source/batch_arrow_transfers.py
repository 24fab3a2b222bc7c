"""ERC-20 transfers, with their parties cut from the topics."""

import pyarrow as pa
import pyarrow.compute as pc

SOURCE = """
SELECT block_number, log_index, transaction_hash, address AS token, topic1, topic2, e.value AS amount
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.RecordBatch:
    return (
        batch.drop_columns(["topic1", "topic2"])
        .append_column("sender", pc.binary_slice(batch["topic1"], 12, 32))
        .append_column("recipient", pc.binary_slice(batch["topic2"], 12, 32))
    )
