# /// script
# dependencies = ["pandas"]
# ///
"""ERC-20 approvals, with unlimited ones marked."""

import pandas as pd
import pyarrow as pa

APPROVAL = bytes.fromhex("8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925")

COLUMNS = ["block_number", "log_index", "address", "topic0", "topic1", "topic2", "topic3", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("token", pa.string()),
        ("owner", pa.string()),
        ("spender", pa.string()),
        ("unlimited", pa.bool_()),
    ]
)
BATCH_ROWS = 16384
STATEFUL = False


def to_hex(value: bytes) -> str:
    return "0x" + value[-20:].hex()


def transform(batch: pa.RecordBatch) -> pd.DataFrame:
    df = batch.to_pandas()
    df = df[(df.topic0 == APPROVAL) & df.topic2.notna() & df.topic3.isna()]
    df = df[df.data.map(len) == 32]
    return pd.DataFrame(
        {
            "block_number": df.block_number,
            "log_index": df.log_index,
            "token": df.address.map(to_hex),
            "owner": df.topic1.map(to_hex),
            "spender": df.topic2.map(to_hex),
            "unlimited": df.data == b"\xff" * 32,
        }
    )
