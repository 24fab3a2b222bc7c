"""The Polars peer's lookups: Parquet files in the folder that LOOKUPS names.

Each process reads them once, in its untimed first turn.
"""

import functools
import os

import polars as pl
from polars_evm import BLOCK, BLOCK_TIME, Table


@functools.cache
def lookup(name: str) -> pl.DataFrame:
    return pl.read_parquet(f"{os.environ['LOOKUPS']}/{name}.parquet")


def times(blocks: Table) -> pl.DataFrame:
    minute = pl.col("block_time").dt.truncate("1m")
    return blocks.rows.select(BLOCK, BLOCK_TIME).with_columns(minute=minute).collect()


def prices_during(times: pl.DataFrame) -> pl.LazyFrame:
    prices, minutes = lookup("prices"), times["minute"].sort()
    low = prices["minute"].search_sorted(minutes[:1], "left")[0]
    high = prices["minute"].search_sorted(minutes[-1:], "right")[0]
    return prices.slice(low, high - low).lazy()
