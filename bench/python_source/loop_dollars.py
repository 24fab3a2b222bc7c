"""Transfers of two dollar coins."""

import pyarrow as pa

USDT = bytes.fromhex("dac17f958d2ee523a2206206994597c13d831ec7")
USDC = bytes.fromhex("a0b86991c6218b36c1d19d4a2e9eb0ce3606eb48")
SYMBOLS = {USDT: "USDT", USDC: "USDC"}

SOURCE = """
SELECT block_number, log_index, address, hex(e.from) AS sender, hex(e.to) AS recipient, e.value AS amount
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
  AND address IN (0xdac17f958d2ee523a2206206994597c13d831ec7, 0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48)
"""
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
BATCH_ROWS = 16384
STATEFUL = False


def transform(batch: pa.RecordBatch) -> pa.Table:
    rows = batch.to_pylist()
    for log in rows:
        log["symbol"] = SYMBOLS[log["address"]]
        log["dollars"] = int.from_bytes(log["amount"]) / 10**6
    return pa.Table.from_pylist(rows, schema=SCHEMA)
