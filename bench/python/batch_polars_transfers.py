# /// script
# dependencies = ["polars"]
# ///
"""ERC-20 transfers as hex text, with mints and burns marked."""

import polars as pl
import pyarrow as pa

TRANSFER = bytes.fromhex("ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")
NOBODY = "0x" + "0" * 40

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
BATCH_ROWS = 16384
STATEFUL = False


def to_hex(column: str, skip: int = 0) -> pl.Expr:
    return "0x" + pl.col(column).bin.encode("hex").str.slice(skip)


def transform(batch: pa.RecordBatch) -> pl.DataFrame:
    return (
        pl.DataFrame(batch)
        .filter(
            pl.col("topic0") == TRANSFER,
            pl.col("topic2").is_not_null(),
            pl.col("topic3").is_null(),
            pl.col("data").bin.size() == 32,
        )
        .select(
            "block_number",
            "log_index",
            tx_hash=to_hex("transaction_hash"),
            token=to_hex("address"),
            sender=to_hex("topic1", 24),
            recipient=to_hex("topic2", 24),
            amount="data",
        )
        .with_columns(
            kind=pl.when(sender=NOBODY)
            .then(pl.lit("mint"))
            .when(recipient=NOBODY)
            .then(pl.lit("burn"))
            .otherwise(pl.lit("transfer"))
        )
    )
