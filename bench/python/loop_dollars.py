# /// script
# dependencies = ["eth-abi"]
# ///
"""Transfers of two dollar coins."""

import pyarrow as pa
from eth_abi.abi import decode

TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")
USDT = bytes.fromhex("dac17f958d2ee523a2206206994597c13d831ec7")
USDC = bytes.fromhex("a0b86991c6218b36c1d19d4a2e9eb0ce3606eb48")
SYMBOLS = {USDT: "USDT", USDC: "USDC"}

COLUMNS = ["block_number", "log_index", "address", "topic0", "topic1", "topic2", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("symbol", pa.string()),
        ("sender", pa.string()),
        ("recipient", pa.string()),
        ("dollars", pa.float64()),
    ]
)


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = []
    for log in batch.to_pylist():
        if log["topic0"] != TRANSFER or log["address"] not in SYMBOLS:
            continue
        sender, recipient, value = decode(
            ["address", "address", "uint256"], log["topic1"] + log["topic2"] + log["data"]
        )
        rows.append(
            {
                "block_number": log["block_number"],
                "log_index": log["log_index"],
                "symbol": SYMBOLS[log["address"]],
                "sender": sender,
                "recipient": recipient,
                "dollars": value / 10**6,
            }
        )
    return pa.Table.from_pylist(rows, schema=SCHEMA)
