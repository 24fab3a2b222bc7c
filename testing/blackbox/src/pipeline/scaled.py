"""The function of the table `scaled`. Each run puts in its own ADDS and WIDE."""

import pyarrow as pa

SOURCE = """
SELECT t.block_number, t.log_index, t.token, t.amount, k.amount AS scale
FROM logs t JOIN tokens k ON k.token = t.token
"""
ADDS, WIDE = 0, False


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = batch.to_pylist()
    for row in rows:
        row["amount"] = row["amount"] * row.pop("scale") + ADDS
        if WIDE:
            row["extra"] = ADDS
    return pa.Table.from_pylist(rows)
