"""The shape of every log."""

import pyarrow as pa
import pyarrow.compute as pc

COLUMNS = ["block_number", "log_index", "address", "topic0", "topic1", "topic2", "topic3", "data"]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.RecordBatch:
    first, second, third = (pc.is_valid(batch[f"topic{n}"]).cast(pa.int32()) for n in (1, 2, 3))
    return (
        batch.select(["block_number", "log_index", "address"])
        .append_column("prefix", pc.binary_slice(batch["topic0"], 0, 4))
        .append_column("indexed", pc.add(pc.add(first, second), third))
        .append_column("words", pc.divide(pc.binary_length(batch["data"]), 32))
    )
