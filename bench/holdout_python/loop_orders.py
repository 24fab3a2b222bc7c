# /// script
# dependencies = ["eth-abi"]
# ///
"""What the buyer paid in each Seaport order, and how much of it went to others than the seller."""

import pyarrow as pa
from eth_abi.abi import decode

ORDER_FULFILLED = bytes.fromhex("9d9af8e38d66c62e2c12f0225249fd9d721c54b83f48d9352c97c6cacdcb6f31")
TYPES = [
    "bytes32",
    "address",
    "(uint8,address,uint256,uint256)[]",
    "(uint8,address,uint256,uint256,address)[]",
]

COLUMNS = ["block_number", "log_index", "topic0", "data"]
SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("log_index", pa.int64()),
        ("buyer", pa.string()),
        ("price", pa.string()),
        ("fees", pa.string()),
    ]
)


def transform(batch: pa.RecordBatch) -> pa.Table:
    sales = []
    for row in batch.to_pylist():
        if row["topic0"] == ORDER_FULFILLED and len(row["data"]) >= 192:
            _, buyer, _, consideration = decode(TYPES, row["data"])
            paid = [amount for kind, _, _, amount, _ in consideration if kind < 2]
            sales.append(
                row | {"buyer": buyer, "price": str(sum(paid)), "fees": str(sum(paid[1:]))}
            )
    return pa.Table.from_pylist(sales, SCHEMA)
