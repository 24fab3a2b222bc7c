"""Each SQL file in this folder, as a Polars function of the same name. Never profile this set."""

import mainnet as known
import polars as pl
from polars import col
from polars_evm import BLOCK, BY_HASH, BY_INDEX, Logs

ZERO = "00" * 32


def erc20_raw(logs: Logs) -> pl.LazyFrame:
    return logs.event(known.TRANSFER, 3, 1).select(
        BLOCK,
        logs.indexed(1).binary().alias("from"),
        evt_tx_hash="transaction_hash",
        evt_index="log_index",
        contract_address="address",
        to=logs.indexed(2).binary(),
        value=logs["data"].binary(),
    )


def sized_transfers(logs: Logs) -> pl.LazyFrame:
    value = col("value")
    rows = logs.event(known.TRANSFER, 3, 1).filter(
        ~logs["data"].equals(ZERO), col("topic1") != col("topic2")
    )
    huge, large = (value >= pl.lit(10**power, pl.UInt128) for power in (24, 18))
    return rows.with_columns(value=logs["data"].low()).select(
        *BY_INDEX,
        "log_index",
        token=logs["address"].hex(),
        receiver=logs.indexed(2).hex(),
        size=pl.when(huge)
        .then(pl.lit("huge"))
        .when(large)
        .then(pl.lit("large"))
        .otherwise(pl.lit("small")),
        units=value.cast(pl.Float64),
    )


def major_tokens(logs: Logs) -> pl.LazyFrame:
    token = logs["address"]
    is_ether, is_tether = token.equals(known.WETH), token.equals(known.USDT)
    rows = logs.event(known.TRANSFER, 3, 1).filter(
        token.is_in([known.WETH, known.USDT, known.USDC])
    )
    return rows.select(
        BLOCK,
        "log_index",
        tx=logs["transaction_hash"].hex(),
        symbol=pl.when(is_ether)
        .then(pl.lit("WETH"))
        .when(is_tether)
        .then(pl.lit("USDT"))
        .otherwise(pl.lit("USDC")),
        src=logs.indexed(1).hex(),
        dst=logs.indexed(2).hex(),
        quantity=logs["data"].low().cast(pl.Float64)
        * pl.when(is_ether).then(1e-18).otherwise(1e-6),
    )


def allowances(logs: Logs) -> pl.LazyFrame:
    rows = logs.event(known.APPROVAL, 3, 1).select(
        BLOCK,
        "log_index",
        token="address",
        owner=logs.indexed(1).binary(),
        spender=logs.indexed(2).binary(),
        allowance=logs["data"].decimal(),
    )
    return rows.with_columns(unlimited=col("allowance").is_null())


def pair_depths(logs: Logs) -> pl.LazyFrame:
    reserves = {f"reserve{at}": logs["data"].word(at).low().cast(pl.String) for at in (0, 1)}
    rows = logs.event(known.SYNC, 1, 2)
    return rows.select(BLOCK, "log_index", pair=logs["address"].hex(), **reserves)


def v3_fills(logs: Logs) -> pl.LazyFrame:
    word = logs["data"].word
    amounts = {f"amount{at}": word(at).integer(pl.Int128, 16).cast(pl.Float64) for at in (0, 1)}
    rows = logs.event(known.V3_SWAP, 3, 5).with_columns(**amounts, tick=word(4).int32())
    return rows.filter(col("tick").is_between(-887272, 887272)).select(
        *BY_HASH,
        "log_index",
        "tick",
        pool="address",
        trader=logs.indexed(2).binary(),
        zero_for_one=col("amount0") > 0,
        amount_in=pl.max_horizontal(*amounts),
        amount_out=pl.min_horizontal(*amounts).abs(),
    )


def unwraps(logs: Logs) -> pl.LazyFrame:
    rows = logs.event(known.WITHDRAWAL, 2, 1).filter(logs["address"].equals(known.WETH))
    return rows.filter(logs["data"].low() >= 10**16).select(
        BLOCK,
        id=pl.concat_str(logs["transaction_hash"].hex(), "log_index", separator=":"),
        account=logs.indexed(1).hex(),
        ether=logs["data"].decimal(18),
    )


def nft_mints(logs: Logs) -> pl.LazyFrame:
    rows = logs.event(known.TRANSFER, 4, 0).filter(logs["topic1"].equals(ZERO))
    return rows.select(
        *BY_HASH,
        collection=logs["address"].hex(),
        minter=logs.indexed(2).hex(),
        token_id=logs["topic3"].text(),
    )


def operators(logs: Logs) -> pl.LazyFrame:
    return logs.event(known.APPROVAL_FOR_ALL, 3, 1).select(
        BLOCK,
        "log_index",
        collection="address",
        holder=logs.indexed(1).binary(),
        operator=logs.indexed(2).binary(),
        granted=~logs["data"].equals(ZERO),
    )


def rollup_messages(logs: Logs) -> pl.LazyFrame:
    data, offset = logs["data"], col("offset")
    rows = logs.event(known.SENT_MESSAGE, 2, 5, dynamic=True).with_columns(
        offset=data.word(1).int64()
    )
    return rows.select(
        *BY_HASH,
        messenger="address",
        target=logs.indexed(1).hex(),
        sender=data.word(0).address().hex(),
        selector=data.part(offset + 32, 4).hex(),
        payload=data.part(offset + 32, data.part(offset, 32).int64()).binary(),
        gas_limit=data.word(3).int64(),
    )


def single_items(logs: Logs) -> pl.LazyFrame:
    word = logs["data"].word
    return logs.event(known.TRANSFER_SINGLE, 4, 2).select(
        *BY_INDEX,
        collection=logs["address"].hex(),
        giver=logs.indexed(2).hex(),
        taker=logs.indexed(3).hex(),
        item=pl.concat_str(logs["address"].hex(), word(0).text(), separator="/"),
        copies=word(1).int64(),
        by_owner=col("topic1") == col("topic2"),
    )


def v2_buys(logs: Logs) -> pl.LazyFrame:
    word, routers = logs["data"].word, [router.rjust(64, "0") for router in known.ROUTERS[:2]]
    rows = logs.event(known.V2_SWAP, 3, 4).filter(
        logs["topic1"].is_in(routers), ~word(1).equals(ZERO)
    )
    return rows.select(
        *BY_HASH,
        "log_index",
        pair="address",
        router=logs.indexed(1).binary(),
        buyer=logs.indexed(2).binary(),
        ether_in=word(1).decimal(18),
        tokens_out=word(2).binary(),
    )
