"""The benchmark's jobs as native Polars expressions, and job C around the example's own function."""

import functools
import runpy
from collections.abc import Callable

import polars as pl
import pyarrow as pa
from work import Job

Word = Callable[[int, int], pl.Expr]
"""Gives a slice of one 32-byte word, by its start and length."""

DATA, EMITTER = pl.col("data"), pl.col("address")


def topic(index: int) -> Word:
    column = pl.col(f"topic{index}")
    return lambda start, length: column if length == 32 else column.bin.slice(start, length)


def data(index: int) -> Word:
    return lambda start, length: DATA.bin.slice(32 * index + start, length)


def address(word: Word) -> pl.Expr:
    return word(12, 20)


def int32(word: Word) -> pl.Expr:
    return word(28, 4).bin.reinterpret(dtype=pl.Int32, endianness="big")


def double(word: Word, signed: bool = False) -> pl.Expr:
    high, low = (word(at, 16).bin.reinterpret(dtype=pl.UInt128, endianness="big") for at in (0, 16))
    positive = high.cast(pl.Float64) * 2.0**128 + low.cast(pl.Float64)
    if not signed:
        return positive
    negative = -((~high).cast(pl.Float64) * 2.0**128 + (~low).cast(pl.Float64)) - 1
    return pl.when(word(0, 1).bin.get(0) >= 128).then(negative).otherwise(positive)


def number(name: str, word: Word, signed: bool = False) -> dict[str, pl.Expr]:
    return {name: word(0, 32), f"{name}_f64": double(word, signed)}


class Event:
    """A log's shape, the columns to make of it, and a further condition on those."""

    def __init__(
        self, topic0: str, topics: int, words: int, keep: pl.Expr | None = None, **columns: pl.Expr
    ) -> None:
        self.topic0, self.topics, self.words = topic0, topics, words
        self.keep, self.columns = keep, columns

    def decode(self, logs: pl.LazyFrame) -> pl.LazyFrame:
        matches = [
            pl.col("topic0") == bytes.fromhex(self.topic0),
            pl.col(f"topic{self.topics - 1}").is_not_null(),
            *([pl.col(f"topic{self.topics}").is_null()] if self.topics < 4 else []),
            DATA.bin.size() == 32 * self.words,
        ]
        rows = logs.filter(*matches)
        rows = rows.select("block_number", "log_index", "transaction_hash", **self.columns)
        return rows if self.keep is None else rows.filter(self.keep)


TRANSFER = "ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"
V3_SWAP = "c42079f94a6350d7e6235f29174924f928cc2ac818eb64fed8004e115fbcca67"
APPROVAL = "8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925"
V3_MINT = "7a53080ba414158be7ec69b987b5fb7d07dee101fe85488f0853ae16239d0bde"
V2_SWAP = "d78ad95fa46c994b6551d0da85fc275fe613ce37657fb8d5e3d130840159d822"
EXCHANGE = "8b3e96f2b889fa771c53c981b40daf005f63f637f1869f707052d15a3dd97140"
BALANCER_SWAP = "2170c741c41531aec20e7c107c24eecfdd15e69c9bb0a8dd37b1840b9e0b207b"
WITHDRAW = "fbde797d201c681b91056529119e0b02407c7bb96a4a2c75c01fc9667232c8db"
LIQUIDATION = "e413a321e8681d831f4dbccbca790d2952b56f977908e45be37335533e005286"
USER_OPERATION = "49628fd1471006c1482da88028e9ce4dbb080b815c9b0344d39e5a8e6ec1419f"
FIRST, SECOND, THIRD = (address(topic(index)) for index in (1, 2, 3))

# fmt: off
EVENTS = {
    "erc20_transfers": Event(TRANSFER, 3, 1,
        token=EMITTER, sender=FIRST, recipient=SECOND, amount=DATA, amount_f64=double(data(0))),
    "erc20_ledger": Event(TRANSFER, 3, 1,
        transaction_index=pl.col("transaction_index"), token=EMITTER, debited=FIRST,
        credited=SECOND, amount=DATA, is_mint=FIRST.eq(bytes(20)), is_burn=SECOND.eq(bytes(20))),
    "erc20_payments": Event(TRANSFER, 3, 1,
        token=EMITTER, payer=FIRST, payee=SECOND, amount=DATA, whole_tokens=double(data(0)) / 1e18,
        keep=(pl.col("payer") != pl.col("payee")) & (pl.col("whole_tokens") > 0)),
    "uniswap_v3_swaps": Event(V3_SWAP, 3, 5,
        pool=EMITTER, sender=FIRST, recipient=SECOND,
        **number("amount0", data(0), signed=True), **number("amount1", data(1), signed=True),
        **number("sqrt_price_x96", data(2)), **number("liquidity", data(3)), tick=int32(data(4))),
    "erc20_approvals": Event(APPROVAL, 3, 1,
        token=EMITTER, owner=FIRST, spender=SECOND, allowance=DATA, allowance_f64=double(data(0)),
        is_unlimited=DATA.eq(b"\xff" * 32)),
    "uniswap_v3_mints": Event(V3_MINT, 4, 4,
        pool=EMITTER, sender=address(data(0)), owner=FIRST,
        tick_lower=int32(topic(2)), tick_upper=int32(topic(3)), **number("liquidity", data(1)),
        **number("amount0", data(2)), **number("amount1", data(3))),
    "uniswap_v2_swaps": Event(V2_SWAP, 3, 4,
        pair=EMITTER, sender=FIRST, recipient=SECOND,
        **number("amount0_in", data(0)), **number("amount1_in", data(1)),
        **number("amount0_out", data(2)), **number("amount1_out", data(3))),
    "curve_exchanges": Event(EXCHANGE, 2, 4,
        pool=EMITTER, buyer=FIRST, sold_id=data(0)(0, 32), **number("tokens_sold", data(1)),
        bought_id=data(2)(0, 32), **number("tokens_bought", data(3))),
    "balancer_swaps": Event(BALANCER_SWAP, 4, 2,
        vault=EMITTER, pool_id=pl.col("topic1"), token_in=SECOND, token_out=THIRD,
        **number("amount_in", data(0)), **number("amount_out", data(1))),
    "vault_withdrawals": Event(WITHDRAW, 4, 2,
        vault=EMITTER, sender=FIRST, receiver=SECOND, owner=THIRD,
        **number("assets", data(0)), **number("shares", data(1))),
    "aave_liquidations": Event(LIQUIDATION, 4, 4,
        pool=EMITTER, collateral_asset=FIRST, debt_asset=SECOND, borrower=THIRD,
        **number("debt", data(0)), **number("collateral", data(1)),
        liquidator=address(data(2)), receive_a_token=int32(data(3)) == 1),
    "user_operations": Event(USER_OPERATION, 4, 4,
        entry_point=EMITTER, user_op_hash=pl.col("topic1"), sender=SECOND, paymaster=THIRD,
        nonce=data(0)(0, 32), success=int32(data(1)) == 1,
        **number("gas_cost", data(2)), **number("gas_used", data(3))),
}
# fmt: on

READ = ["block_number", "log_index", "transaction_hash", "address", "data"]
READ += [f"topic{index}" for index in range(4)]


@functools.cache
def python_function(job: Job) -> tuple[Callable[[pl.DataFrame], pl.DataFrame], pl.Schema]:
    module = runpy.run_path(str(job.file))

    def apply(frame: pl.DataFrame) -> pl.DataFrame:
        batches = [module["transform"](batch) for batch in frame.to_arrow().to_batches()]
        return pl.DataFrame(pa.Table.from_batches(batches)).cast(empty.schema) if batches else empty

    empty = pl.DataFrame(module["SCHEMA"].empty_table())
    return apply, empty.schema


def rows(job: Job, scans: dict[str, pl.LazyFrame]) -> pl.LazyFrame:
    logs = scans["logs"]
    if job.is_python:
        apply, schema = python_function(job)
        return logs.select(READ).map_batches(apply, schema=schema, streamable=True)
    return EVENTS[job.name].decode(logs)
