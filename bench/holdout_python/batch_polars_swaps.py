# /// script
# dependencies = ["polars"]
# ///
"""Uniswap V2 swaps, with their direction and their place in the transaction."""

import polars as pl
import pyarrow as pa

V2_SWAP = bytes.fromhex("d78ad95fa46c994b6551d0da85fc275fe613ce37657fb8d5e3d130840159d822")

COLUMNS = ["block_number", "transaction_index", "log_index", "address", "topic0", "topic2", "data"]
BATCH_ROWS = 16384
STATEFUL = False


def amount(index: int) -> pl.Expr:
    low = pl.col("data").bin.slice(32 * index + 16, 16)
    return low.bin.reinterpret(dtype=pl.UInt128, endianness="big").cast(pl.Float64)


def transform(batch: pa.RecordBatch) -> pl.DataFrame:
    swaps = pl.DataFrame(batch).filter(topic0=V2_SWAP)
    swaps = swaps.with_columns(
        paid=amount(0) + amount(1), got=amount(2) + amount(3), sells=amount(0) > 0
    )
    return swaps.select(
        "block_number",
        "log_index",
        "paid",
        "got",
        "sells",
        pair=pl.col("address").bin.encode("hex"),
        trader=pl.col("topic2").bin.tail(20).bin.encode("hex"),
        hop=pl.col("log_index").rank("ordinal").over("block_number", "transaction_index"),
    )
