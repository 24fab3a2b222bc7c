"""The transactions, traces and blocks that go with a bundle of logs, with cryo's columns.

A transaction with one log calls its contract. One with several calls a router, which makes a call
for each log. One with none is a payment, a failure or a new contract. Blocks add up their gas.
"""

from typing import Any

import numpy as np
import polars as pl
from mainnet import APPROVAL, DEPOSIT, TRANSFER, USDC, WITHDRAWAL, Bundle, Words, binary
from polars import col

KEYS = ["block_number", "transaction_index"]
CHAIN = pl.lit(1, pl.UInt64).alias("chain_id")
GWEI, FIRST_TIME = 10**9, 1_477_000_000


def column(words: Words, last: int = 32) -> pl.Series:
    return pl.Series(binary(words[:, 32 - last :], len(words)))


def literal(digits: str) -> pl.Expr:
    return pl.lit(bytes.fromhex(digits))


def is_event(topic: str) -> pl.Expr:
    return col("topic0") == literal(topic)


def whole(word: pl.Expr) -> pl.Expr:
    return word.bin.slice(16, 16).bin.reinterpret(dtype=pl.UInt128, endianness="big")


def chance(b: Bundle, count: int, share: float) -> pl.Expr:
    return pl.lit(pl.Series(b.random.random(count) < share))


def gas(b: Bundle, count: int, median: int) -> pl.Series:
    return pl.Series((median * b.random.lognormal(0, 0.6, count)).astype("u8"))


def calls(logs: pl.DataFrame) -> pl.DataFrame:
    """The call that emitted each log."""
    is_token = col("topic2").is_not_null() & (col("n_data_bytes") == 32) & col("topic3").is_null()
    arguments = col("topic2") + col("data")
    is_wrapping = (is_event(DEPOSIT) | is_event(WITHDRAWAL)) & (col("n_data_bytes") == 32)
    return logs.select(
        *KEYS,
        callee="address",
        party=pl.when(is_token & (is_event(TRANSFER) | is_event(APPROVAL))).then(
            col("topic1").bin.slice(12, 20)
        ),
        call=pl.when(is_token & is_event(TRANSFER))
        .then(literal("a9059cbb") + arguments)
        .when(is_token & is_event(APPROVAL))
        .then(literal("095ea7b3") + arguments)
        .when(is_event(DEPOSIT))
        .then(literal("d0e30db0"))
        .otherwise(col("topic0").bin.slice(0, 4) + col("data")),
        paid=pl.when(is_wrapping & is_event(DEPOSIT)).then("data"),
        refund=pl.when(is_wrapping & is_event(WITHDRAWAL)).then("data"),
    )


def headers(b: Bundle) -> pl.DataFrame:
    numbers, builder = np.arange(1000) + b.first_block, b.ranks(1000, 60, 1.5)
    fee = 20 * GWEI * np.exp(np.cumsum(b.random.normal(0, 0.03, 1000)))
    return pl.DataFrame(
        {
            "block_hash": column(b.hashes(30, numbers)),
            "author": column(b.addresses(31, builder), 20),
            "block_number": numbers.astype("u4"),
            "extra_data": [f"builder {rank}".encode() for rank in builder],
            "timestamp": (FIRST_TIME + 12 * numbers).astype("u4"),
            "base_fee_per_gas": fee.astype("u8"),
        }
    )


def transactions(b: Bundle, rows: pl.DataFrame) -> pl.DataFrame:
    """`rows` has each transaction's place, its block's fee, its count of logs and its first call."""
    n, logs, zero = len(rows), col("logs"), literal("00" * 32)
    fails, creates = (logs == 0) & chance(b, n, 0.08), (logs == 0) & chance(b, n, 0.005)
    pays = (logs == 0) & ~fails & ~creates
    selector = pl.lit(column(b.hashes(32, b.ranks(n, 300, 1.3)), 4))
    route = pl.lit(column(b.small(n, 0, 5))) + literal(f"{160:064x}" + "00" * 64)
    route += pl.lit(column(b.contracts(3, n, 3000))) + pl.lit(column(b.amounts(n, even=0.3)))
    tip = pl.Series((b.ranks(n, 3000, 1.2) * GWEI // 20).astype("u8"))
    rows = rows.with_columns(
        from_address=pl.coalesce("party", column(b.wallets(n), 20)),
        to_address=pl.when(creates)
        .then(None)
        .when(pays)
        .then(column(b.wallets(n), 20))
        .when(logs == 1)
        .then("callee")
        .otherwise(column(b.routers(n), 20)),
        value_binary=pl.when(pays)
        .then(column(b.amounts(n, 56, 4, even=0.4)))
        .otherwise(pl.coalesce("paid", zero)),
        input=pl.when(creates)
        .then(pl.lit(b.noise(1, 3000).tobytes()) + route)
        .when(pays)
        .then(pl.lit(b""))
        .when(logs == 1)
        .then("call")
        .otherwise(selector + route + col("call").bin.slice(4).fill_null(b"")),
        gas_used=21_000 + pl.when(pays).then(0).otherwise((logs + 1) * pl.lit(gas(b, n, 14_000))),
        is_legacy=chance(b, n, 0.15),
        success=~fails,
    )
    price, value = col("base_fee_per_gas") + pl.lit(tip), whole(col("value_binary"))
    nonce = pl.lit(pl.Series(b.ranks(n, 10**6, 1.15).astype("u8")))
    return rows.select(
        "block_number",
        col("transaction_index").cast(pl.UInt64),
        "transaction_hash",
        nonce.alias("nonce"),
        "from_address",
        "to_address",
        "value_binary",
        value_string=value.cast(pl.String),
        value_f64=value.cast(pl.Float64),
        input="input",
        gas_limit=(col("gas_used") * 3 // 2000 * 1000).cast(pl.UInt64),
        gas_used=col("gas_used").cast(pl.UInt64),
        gas_price=price,
        transaction_type=pl.when("is_legacy").then(0).otherwise(2).cast(pl.UInt32),
        max_priority_fee_per_gas=pl.when(~col("is_legacy")).then(tip),
        max_fee_per_gas=pl.when(~col("is_legacy")).then(price + col("base_fee_per_gas") // 2),
        success="success",
        n_input_bytes=col("input").bin.size(),
        chain_id=CHAIN,
    )


def inner_calls(b: Bundle, made: pl.DataFrame) -> pl.DataFrame:
    """Below the roots: the routers' calls, and at most one more under each of those."""
    n, step = len(made), col("step").cast(pl.String)
    is_proxy, refunds = col("callee") == literal(USDC), col("refund").is_not_null()
    made = made.with_columns(
        step=pl.int_range(pl.len()).over(KEYS),
        nests=is_proxy | refunds | chance(b, n, 0.7),
        used=gas(b, n, 9_000),
        other=column(b.contracts(3, n, 3000, 1.2), 20),
        balance=column(b.amounts(n)),
        reverts=chance(b, n, 0.004),
    )
    direct = made.select(
        *KEYS,
        "step",
        action_from="to_address",
        action_to="callee",
        action_value=whole(col("paid")).fill_null(0).cast(pl.String),
        action_input="call",
        action_call_type=pl.lit("call"),
        result_gas_used="used",
        result_output=pl.when(col("party").is_null())
        .then(pl.lit(b""))
        .otherwise(literal(f"{1:064x}")),
        trace_address=step,
        subtraces="nests",
    )

    def by_kind(refund: Any, proxy: Any, balance: Any) -> pl.Expr:
        return pl.when(refunds).then(refund).when(is_proxy).then(proxy).otherwise(balance)

    balance_of = literal("70a08231" + "00" * 12) + col("callee")
    nested = made.filter("nests").select(
        *KEYS,
        "step",
        action_from="callee",
        action_to=by_kind("to_address", literal("43" * 20), "other"),
        action_value=whole(col("refund")).fill_null(0).cast(pl.String),
        action_input=by_kind(pl.lit(b""), "call", balance_of),
        action_call_type=by_kind(*map(pl.lit, ["call", "delegatecall", "staticcall"])),
        result_gas_used=col("used") // 8,
        result_output=by_kind(pl.lit(b""), literal(f"{1:064x}"), "balance"),
        trace_address=step + "_0",
        error=pl.when(col("reverts") & ~refunds & ~is_proxy).then(pl.lit("Reverted")),
    )
    return pl.concat([direct, nested], how="diagonal_relaxed")


def traces(b: Bundle, sent: pl.DataFrame, made: pl.DataFrame, blocks: pl.DataFrame) -> pl.DataFrame:
    """`sent` has the transactions, each with its count of logs."""
    creates, routed = col("to_address").is_null(), col("logs") > 1
    deployed = creates & col("success")
    roots = sent.select(
        *KEYS,
        step=pl.lit(-1),
        action_from="from_address",
        action_to="to_address",
        action_value="value_string",
        action_input=pl.when(~creates).then("input"),
        action_call_type=pl.when(~creates).then(pl.lit("call")),
        action_init=pl.when(creates).then("input"),
        result_gas_used=col("gas_used") - 21_000,
        result_output=pl.when(~creates & col("success")).then(pl.lit(b"")),
        result_code=pl.when(deployed).then(col("input").bin.slice(200)),
        result_address=pl.when(deployed).then(col("transaction_hash").bin.slice(3, 20)),
        trace_address=pl.lit(""),
        subtraces=pl.when(routed).then("logs").otherwise(0),
        error=pl.when(~col("success")).then(pl.lit("Reverted")),
    )
    routers = sent.filter(routed).select(*KEYS, "to_address")
    inner = inner_calls(b, made.join(routers, KEYS, maintain_order="left"))
    rows = pl.concat([roots, inner], how="diagonal_relaxed")
    rows = rows.sort(*KEYS, "step", maintain_order=True)
    for other in sent.select(*KEYS, "transaction_hash"), blocks.select(KEYS[0], "block_hash"):
        rows = rows.join(other, other.columns[:-1], maintain_order="left")
    return rows.select(
        "action_from",
        "action_to",
        "action_value",
        (col("result_gas_used") + pl.lit(gas(b, len(rows), 90_000)))
        .cast(pl.UInt32)
        .alias("action_gas"),
        "action_input",
        "action_call_type",
        "action_init",
        pl.lit(None, pl.String).alias("action_reward_type"),
        col("action_init")
        .is_null()
        .replace_strict({True: "call", False: "create"})
        .alias("action_type"),
        pl.when(col("error").is_null()).then(col("result_gas_used").cast(pl.UInt32)),
        pl.when(col("error").is_null()).then("result_output"),
        "result_code",
        "result_address",
        "trace_address",
        col("subtraces").fill_null(0).cast(pl.UInt32),
        col("transaction_index").cast(pl.UInt32),
        "transaction_hash",
        "block_number",
        "block_hash",
        "error",
        CHAIN,
    )


def tables(b: Bundle, logs: pl.DataFrame, places: pl.DataFrame) -> dict[str, pl.DataFrame]:
    blocks, made = headers(b), calls(logs)
    firsts = made.group_by(KEYS).agg(pl.first("callee", "party", "call", "paid"), logs=pl.len())
    rows = places.join(firsts, KEYS, "left", maintain_order="left").join(
        blocks.select("block_number", "base_fee_per_gas"), "block_number", maintain_order="left"
    )
    rows = rows.with_columns(col("logs").fill_null(0))
    sent = transactions(b, rows)
    used = sent.group_by("block_number").agg(pl.sum("gas_used"))
    blocks = blocks.join(used, "block_number", "left", maintain_order="left")
    return {
        "transactions": sent,
        "traces": traces(b, sent.with_columns(rows["logs"], rows[KEYS[1]]), made, blocks),
        "blocks": blocks.with_columns(col("gas_used").fill_null(0), CHAIN),
    }
