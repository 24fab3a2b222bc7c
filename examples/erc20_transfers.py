# /// script
# dependencies = ["numpy>=2", "pyarrow>=18"]
# ///
"""Every ERC-20 transfer: the same columns and rows as erc20_transfers.sql.

rebundle run examples/erc20_transfers.py --from logs --into transfers
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

# keccak256("Transfer(address,address,uint256)")
TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")
WORD_BYTES = 32
ADDRESS_BYTES = 20

# Each row is decoded alone, so a call may have many blocks, and a hot bundle many slots.
BATCH_ROWS = 16384
STATEFUL = False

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

SCHEMA = pa.schema(
    {
        "block_number": pa.int64(),
        "log_index": pa.int64(),
        "transaction_hash": pa.binary(),
        "token": pa.binary(),
        "sender": pa.binary(),
        "recipient": pa.binary(),
        "amount": pa.binary(),
        "amount_f64": pa.float64(),
    }
)


def transform(batch: pa.RecordBatch) -> pa.RecordBatch:
    # An ERC-721 transfer has the same topic0, but a fourth topic and no data.
    has_three_topics = pc.equal(pc.binary_length(batch["topic3"]).fill_null(0), 0)
    is_transfer = pc.and_(pc.equal(batch["topic0"], TRANSFER), has_three_topics)
    for word in ("topic1", "topic2", "data"):
        is_transfer = pc.and_(is_transfer, pc.equal(pc.binary_length(batch[word]), WORD_BYTES))
    logs = batch.drop_columns(["topic0", "topic3"]).filter(is_transfer)
    return pa.record_batch(
        {
            "block_number": logs["block_number"],
            "log_index": logs["log_index"],
            "transaction_hash": logs["transaction_hash"],
            "token": logs["address"],
            "sender": pc.binary_slice(logs["topic1"], WORD_BYTES - ADDRESS_BYTES, WORD_BYTES),
            "recipient": pc.binary_slice(logs["topic2"], WORD_BYTES - ADDRESS_BYTES, WORD_BYTES),
            "amount": logs["data"],
            "amount_f64": approximate(logs["data"]),
        }
    )


def approximate(words: pa.Array) -> NDArray[np.float64]:
    """256-bit big-endian numbers as doubles, which may be off in their last digit."""
    packed = words.cast(pa.binary(WORD_BYTES))
    quarters = np.frombuffer(packed.buffers()[1], ">u8", 4 * len(packed)).reshape(-1, 4)
    return np.asarray(quarters.astype(np.float64) @ 2.0 ** np.array([192, 128, 64, 0]))
