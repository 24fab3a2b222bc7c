"""The senders and amounts of transfers, in plain Python with one row at a time."""

import pyarrow as pa

TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")
BATCH_ROWS = 16384
STATEFUL = False
COLUMNS = ["block_number", "topic0", "topic1", "data"]
SCHEMA = pa.schema({"block_number": pa.int64(), "sender": pa.string(), "amount": pa.string()})


def transform(batch: pa.RecordBatch) -> pa.RecordBatch:
    rows = [
        {
            "block_number": log["block_number"],
            "sender": log["topic1"][12:].hex(),
            "amount": str(int.from_bytes(log["data"], "big")),
        }
        for log in batch.to_pylist()
        if log["topic0"] == TRANSFER and log["topic1"] and len(log["data"]) == 32
    ]
    return pa.RecordBatch.from_pylist(rows, SCHEMA)
