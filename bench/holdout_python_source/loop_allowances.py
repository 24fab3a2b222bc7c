"""ERC-20 approvals, by how much they allow."""

import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, address AS token, hex(e.owner) AS owner, hex(e.spender) AS spender,
       uint256_to_text(e.value) AS allowance
FROM (SELECT *, decode_event('Approval(address indexed owner, address indexed spender, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.RecordBatch:
    bits = [int(digits).bit_length() for digits in batch["allowance"].to_pylist()]
    return batch.append_column("bits", pa.array(bits, pa.int64()))
