# /// script
# dependencies = ["eth-abi"]
# ///
"""ERC-20 approvals, by how much they allow."""

import pyarrow as pa
from eth_abi.abi import decode

APPROVAL = bytes.fromhex("8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925")

COLUMNS = ["block_number", "log_index", "address", "topic0", "topic1", "topic2", "topic3", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("token", pa.binary()),
        ("owner", pa.string()),
        ("spender", pa.string()),
        ("allowance", pa.string()),
        ("bits", pa.int64()),
    ]
)


def transform(batch: pa.RecordBatch) -> pa.Table:
    logs = batch.to_pydict()
    out: dict[str, list[object]] = {name: [] for name in SCHEMA.names}
    for i in range(batch.num_rows):
        if logs["topic0"][i] != APPROVAL or logs["topic3"][i] or len(logs["data"][i]) != 32:
            continue
        (value,) = decode(["uint256"], logs["data"][i])
        out["block_number"].append(logs["block_number"][i])
        out["log_index"].append(logs["log_index"][i])
        out["token"].append(logs["address"][i])
        out["owner"].append(decode(["address"], logs["topic1"][i])[0])
        out["spender"].append(decode(["address"], logs["topic2"][i])[0])
        out["allowance"].append(str(value))
        out["bits"].append(value.bit_length())
    return pa.table(out, SCHEMA)
