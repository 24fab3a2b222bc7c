"""Each SQL file in this folder, as a Polars function of the same name.

These check a log's topics and sizes, but not, as `decode_event` must, each value's range.
"""

import mainnet as known
import polars as pl
from polars_evm import Bytes, Logs

NOBODY, ZERO = "00" * 20, "00" * 32


def small_double(word: Bytes) -> pl.Expr:
    """Reads half of the word, since no traded amount in these logs has more than 128 bits."""
    return word.low().cast(pl.Float64)


def altcoin_transfers(logs: Logs) -> pl.LazyFrame:
    largest = logs["address"].is_in([known.WETH, known.USDT, known.USDC])
    rows = logs.event(known.TRANSFER, 3, 1).filter(~largest)
    return rows.select(
        "block_number",
        "transaction_hash",
        event_id=pl.col("block_number").cast(pl.Int64) * 100_000 + pl.col("log_index"),
        token="address",
        from_address=logs.indexed(1).binary(),
        to_address=logs.indexed(2).binary(),
        raw_amount=small_double(logs["data"]),
    ).with_columns(is_self_transfer=pl.col("from_address") == pl.col("to_address"))


def supply_changes(logs: Logs) -> pl.LazyFrame:
    minted, burnt = logs["topic1"].equals(ZERO), logs["topic2"].equals(ZERO)
    holder = Bytes(pl.when(minted).then("topic2").otherwise("topic1"), logs.is_hex)
    rows = logs.event(known.TRANSFER, 3, 1).filter(minted | burnt)
    return rows.select(
        "block_number",
        "transaction_index",
        token=logs["address"].hex(),
        holder=holder.address().hex(),
        direction=pl.when(minted).then(1).otherwise(-1),
        amount=logs["data"].decimal(),
    )


def poisoned_addresses(logs: Logs) -> pl.LazyFrame:
    rows = logs.event(known.TRANSFER, 3, 1).filter(logs["data"].equals(ZERO))
    lookalike = pl.col("lookalike").str
    return rows.select(
        "block_number",
        id=pl.concat_str(logs["transaction_hash"].hex(), "log_index", separator="-"),
        victim=logs.indexed(1).hex(),
        lookalike=logs.indexed(2).hex(),
    ).with_columns(shown_as=pl.concat_str(lookalike.head(6), lookalike.tail(4), separator="..."))


def router_inflows(logs: Logs) -> pl.LazyFrame:
    v2, universal = (router.rjust(64, "0") for router in known.ROUTERS[:2])
    return logs.rows.filter(
        logs["topic0"].equals(known.TRANSFER),
        logs["topic2"].equals(v2) | logs["topic2"].equals(universal),
        pl.col("topic3").is_null(),
        pl.col("n_data_bytes") == 32,
    ).select(
        "block_number",
        "log_index",
        "transaction_hash",
        token="address",
        sender_topic="topic1",
        is_universal=logs["topic2"].equals(universal),
        amount=logs["data"].text(),
    )


def v2_prices(logs: Logs) -> pl.LazyFrame:
    in0, in1, out0, out1 = (small_double(logs["data"].word(index)) for index in range(4))
    net0, net1 = pl.col("net0"), pl.col("net1")
    swaps = logs.event(known.V2_SWAP, 3, 4).select(
        "block_number",
        "log_index",
        pair=logs["address"].hex(),
        trader=logs.indexed(2).hex(),
        pays_out=pl.col("topic1") != pl.col("topic2"),
        net0=in0 - out0,
        net1=in1 - out1,
    )
    return swaps.with_columns(price=pl.when(net0 != 0).then((net1 / net0).abs()))


def revocations(logs: Logs) -> pl.LazyFrame:
    """Both events have one shape, and `false` is a zero, so no union is needed."""
    is_token = logs["topic0"].equals(known.APPROVAL)
    return logs.rows.filter(
        is_token | logs["topic0"].equals(known.APPROVAL_FOR_ALL),
        logs["data"].equals(ZERO),
        pl.col("topic2").is_not_null(),
        pl.col("topic3").is_null(),
    ).select(
        "block_number",
        "log_index",
        standard=pl.when(is_token).then(pl.lit("erc20")).otherwise(pl.lit("nft")),
        asset="address",
        owner=logs.indexed(1).binary(),
        revoked=logs.indexed(2).binary(),
    )


def dollar_volume(logs: Logs) -> pl.LazyFrame:
    token, dollars = logs["address"], pl.col("dollars")
    rows = logs.event(known.TRANSFER, 3, 1)
    return (
        rows.filter(token.equals(known.USDT) | token.equals(known.USDC))
        .select("block_number", token="address", dollars=logs["data"].decimal(6))
        .group_by("block_number", "token")
        .agg(transfers=pl.len(), volume=dollars.sum(), largest=dollars.max())
    )


def closing_ticks(logs: Logs) -> pl.LazyFrame:
    index, word = pl.col("log_index"), logs["data"].word
    swaps = logs.event(known.V3_SWAP, 3, 5).select("block_number", "log_index", "address", "data")
    return swaps.filter(index == index.max().over("block_number", "address")).select(
        "block_number",
        pool=logs["address"].hex(),
        tick=word(4).int32(),
        sqrt_price_x96=word(2).text(),
        liquidity=word(3).decimal(),
    )


def ether_buys(logs: Logs) -> pl.LazyFrame:
    logs, keys = logs.once(known.DEPOSIT, known.V2_SWAP), ["block_number", "transaction_index"]
    wraps = logs.event(known.DEPOSIT, 2, 1).filter(logs["address"].equals(known.WETH))
    paid = wraps.select(*keys, router=logs.indexed(1).hex(), ether=logs["data"].decimal(18))
    bought = logs.event(known.V2_SWAP, 3, 4).select(
        *keys, pair="address", buyer=logs.indexed(2).hex(), tokens=logs["data"].word(2).binary()
    )
    return bought.join(paid, on=keys)


def undecoded_logs(logs: Logs) -> pl.LazyFrame:
    decoded = [known.TRANSFER, known.APPROVAL, known.SYNC, known.V2_SWAP, known.V3_SWAP]
    present = (pl.col(f"topic{topic}").is_not_null() for topic in (1, 2, 3))
    return logs.rows.filter(~logs["topic0"].is_in(decoded)).select(
        "block_number",
        "log_index",
        "data",
        contract=logs["address"].hex(),
        event_prefix=logs["topic0"].part(0, 4).hex(),
        indexed_arguments=pl.sum_horizontal(present),
        words=pl.col("n_data_bytes") // 32,
    )


def nft_sales(logs: Logs) -> pl.LazyFrame:
    data, offer, zone = logs["data"], pl.col("offer"), logs.indexed(2)
    orders = logs.event(known.ORDER_FULFILLED, 3, 6, dynamic=True).with_columns(
        offer=data.word(2).int64(), consideration=data.word(3).int64()
    )
    return orders.filter(data.part(offer, 32).int32() > 0).select(
        "block_number",
        order_hash=data.word(0).hex(),
        seller=logs.indexed(1).hex(),
        buyer=data.word(1).address().hex(),
        zone=pl.when(~zone.equals(NOBODY)).then(zone.hex()),
        collection=data.part(offer + 64, 32).address().hex(),
        token_id=data.part(offer + 96, 32).text(),
        payees=data.part(pl.col("consideration"), 32).int32(),
    )


def vault_swaps(logs: Logs) -> pl.LazyFrame:
    word, tokens = logs["data"].word, [logs.indexed(topic).hex() for topic in (2, 3)]
    swaps = logs.event(known.BALANCER_SWAP, 4, 2).filter(small_double(word(0)) >= 1e15)
    return swaps.select(
        "block_number",
        tx_hash=logs["transaction_hash"].hex(),
        pool=logs["topic1"].part(0, 20).hex(),
        token_a=pl.min_horizontal(tokens),
        token_b=pl.max_horizontal(tokens),
        sold=word(0).decimal(18),
        bought=word(1).decimal(18),
    )
