"""ERC-20 transfers, with their parties cut from the topics."""

import pyarrow as pa
import pyarrow.compute as pc

TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")

COLUMNS = [
    "block_number",
    "log_index",
    "transaction_hash",
    "address",
    "topic0",
    "topic1",
    "topic2",
    "topic3",
    "data",
]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.RecordBatch:
    rows = batch.filter(pc.equal(batch["topic0"], TRANSFER))
    has_shape = pc.and_(pc.is_valid(rows["topic2"]), pc.is_null(rows["topic3"]))
    rows = rows.filter(pc.and_(has_shape, pc.equal(pc.binary_length(rows["data"]), 32)))
    return pa.record_batch(
        {
            "block_number": rows["block_number"],
            "log_index": rows["log_index"],
            "transaction_hash": rows["transaction_hash"],
            "token": rows["address"],
            "sender": pc.binary_slice(rows["topic1"], 12, 32),
            "recipient": pc.binary_slice(rows["topic2"], 12, 32),
            "amount": rows["data"],
        }
    )
