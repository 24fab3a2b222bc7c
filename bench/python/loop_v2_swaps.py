# /// script
# dependencies = ["eth-abi"]
# ///
"""Uniswap V2 swaps, with each side's net amount."""

import pyarrow as pa
from eth_abi.abi import decode

V2_SWAP = bytes.fromhex("d78ad95fa46c994b6551d0da85fc275fe613ce37657fb8d5e3d130840159d822")

COLUMNS = ["block_number", "log_index", "transaction_hash", "address", "topic0", "topic2", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("tx_hash", pa.string()),
        ("pair", pa.string()),
        ("recipient", pa.string()),
        ("net0", pa.string()),
        ("net1", pa.string()),
    ]
)


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = []
    for log in batch.to_pylist():
        if log["topic0"] != V2_SWAP or log["topic2"] is None or len(log["data"]) != 128:
            continue
        in0, in1, out0, out1 = decode(["uint256"] * 4, log["data"])
        rows.append(
            {
                "block_number": log["block_number"],
                "log_index": log["log_index"],
                "tx_hash": "0x" + log["transaction_hash"].hex(),
                "pair": "0x" + log["address"].hex(),
                "recipient": "0x" + log["topic2"][12:].hex(),
                "net0": str(in0 - out0),
                "net1": str(in1 - out1),
            }
        )
    return pa.Table.from_pylist(rows, schema=SCHEMA)
