# /// script
# dependencies = ["eth-abi"]
# ///
"""A row for each item of an ERC-1155 batch."""

import pyarrow as pa
from eth_abi.abi import decode

TRANSFER_BATCH = bytes.fromhex("4a39dc06d4c0dbc64b70af90fd698a233a518aa5d07e595d983b8c0526c8f7fb")

COLUMNS = ["block_number", "log_index", "address", "topic0", "topic3", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("collection", pa.string()),
        ("receiver", pa.string()),
        ("token_id", pa.string()),
        ("copies", pa.int64()),
    ]
)


def transform(batch: pa.RecordBatch) -> pa.Table:
    items = []
    for block, index, address, event, to, data in zip(
        *(batch[name].to_pylist() for name in COLUMNS), strict=True
    ):
        if event != TRANSFER_BATCH:
            continue
        ids, values = decode(["uint256[]", "uint256[]"], data)
        for token_id, copies in zip(ids, values, strict=True):
            items.append((block, index, address.hex(), to[12:].hex(), str(token_id), copies))
    return pa.Table.from_pylist(
        [dict(zip(SCHEMA.names, item, strict=True)) for item in items], SCHEMA
    )
