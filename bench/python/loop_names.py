# /// script
# dependencies = ["eth-abi"]
# ///
"""Registrations of names, of which few logs are one."""

import pyarrow as pa
from eth_abi.abi import decode

NAME_REGISTERED = bytes.fromhex("69e37f151eb98a09618ddaa80c8cfaf1ce5996867c489f45b555b412271ebf27")

COLUMNS = ["block_number", "topic0", "topic2", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("name", pa.string()),
        ("is_ascii", pa.bool_()),
        ("owner", pa.string()),
        ("ether", pa.float64()),
    ]
)


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = []
    for log in batch.to_pylist():
        if log["topic0"] == NAME_REGISTERED:
            name, cost, premium, _ = decode(
                ["string", "uint256", "uint256", "uint256"], log["data"]
            )
            rows.append(
                {
                    "block_number": log["block_number"],
                    "name": f"{name}.eth",
                    "is_ascii": name.isascii(),
                    "owner": "0x" + log["topic2"][12:].hex(),
                    "ether": (cost + premium) / 10**18,
                }
            )
    return pa.Table.from_pylist(rows, schema=SCHEMA)
