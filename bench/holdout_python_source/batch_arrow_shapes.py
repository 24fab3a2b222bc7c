"""The shape of every log."""

import pyarrow as pa
import pyarrow.compute as pc

SOURCE = """
SELECT block_number, log_index, address, substr(topic0, 1, 4) AS prefix, n_data_bytes,
       topic1 IS NOT NULL AS has1, topic2 IS NOT NULL AS has2, topic3 IS NOT NULL AS has3
FROM logs
"""
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.RecordBatch:
    first, second, third = (batch[f"has{n}"].cast(pa.int32()) for n in (1, 2, 3))
    return (
        batch.select(["block_number", "log_index", "address", "prefix"])
        .append_column("indexed", pc.add(pc.add(first, second), third))
        .append_column("words", pc.divide(batch["n_data_bytes"], 32))
    )
