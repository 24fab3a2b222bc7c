# /// script
# dependencies = ["pandas"]
# ///
"""ERC-20 approvals, with unlimited ones marked."""

import pandas as pd
import pyarrow as pa

SOURCE = """
SELECT block_number, log_index, hex(address) AS token, hex(e.owner) AS owner, hex(e.spender) AS spender, e.value AS amount
FROM (SELECT *, decode_event('Approval(address indexed owner, address indexed spender, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pd.DataFrame:
    df = batch.to_pandas()
    return df.assign(unlimited=df.amount == b"\xff" * 32).drop(columns="amount")
