"""Ether that was wrapped or unwrapped."""

import pyarrow as pa
import pyarrow.compute as pc

WETH = bytes.fromhex("c02aaa39b223fe8d0a0e5c4f27ead9083c756cc2")
DEPOSIT = bytes.fromhex("e1fffcc4923d04b559f4d29a8bfc6cda04eb5b0d3c460751c2402c5c5cc9109c")
WITHDRAWAL = bytes.fromhex("7fcf532c15f0a6db0bd6d0e038bea71d30d808c7d98cb3bf7268a95bf5081b65")

COLUMNS = ["block_number", "log_index", "transaction_hash", "address", "topic0", "topic1", "data"]
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    wanted = (pc.field("address") == WETH) & pc.field("topic0").isin([DEPOSIT, WITHDRAWAL])
    logs = pa.Table.from_batches([batch]).filter(wanted)
    return (
        logs.select(["block_number", "log_index", "transaction_hash"])
        .append_column("action", pc.if_else(pc.equal(logs["topic0"], DEPOSIT), "wrap", "unwrap"))
        .append_column("account", pc.binary_slice(logs["topic1"], 12, 32))
        .append_column("wad", logs["data"])
    )
