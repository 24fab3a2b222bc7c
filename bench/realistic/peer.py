"""Each SQL file in this folder, as a Polars function of the same name.

These check a log's topics and sizes, but not, as `decode_event` must, each value's range.
"""

import mainnet as known
import polars as pl
from polars_evm import Bytes, Logs

NOBODY = "00" * 20


def keys(logs: Logs) -> list[pl.Expr | str]:
    return ["block_number", "log_index", logs["transaction_hash"].hex().alias("tx_hash")]


def party(logs: Logs, topic: int) -> Bytes:
    return logs[f"topic{topic}"].address()


def case(otherwise: str, **conditions: pl.Expr) -> pl.Expr:
    """The name of the first condition that holds."""
    label = pl.lit(otherwise)
    for name, condition in reversed(conditions.items()):
        label = pl.when(condition).then(pl.lit(name)).otherwise(label)
    return label


def tail(logs: Logs, rows: pl.LazyFrame, head: int, item_size: int, name: str) -> pl.LazyFrame:
    """Adds where a dynamic value's items start, and their count. Drops the rows that they outrun."""
    data, at, count = logs["data"], pl.col(f"{name}_at"), pl.col(f"{name}_count")
    rows = rows.with_columns((data.word(head).int32().cast(pl.Int64) + 32).alias(f"{name}_at"))
    rows = rows.filter(at.is_between(32, data.size()))
    rows = rows.with_columns(data.part(at - 32, 32).int32().cast(pl.Int64).alias(f"{name}_count"))
    return rows.filter(count >= 0, at + count * item_size <= data.size())


def token_transfers(logs: Logs) -> pl.LazyFrame:
    return logs.event(known.TRANSFER, 3, 1).select(
        *keys(logs),
        token=logs["address"].hex(),
        sender=party(logs, 1).hex(),
        recipient=party(logs, 2).hex(),
        amount=logs["data"].text(),
    )


def stablecoin_flows(logs: Logs) -> pl.LazyFrame:
    token, sender, recipient = logs["address"], party(logs, 1), party(logs, 2)
    rows = logs.event(known.TRANSFER, 3, 1)
    rows = rows.filter(token.is_in([known.USDT, known.USDC, known.PYUSD]))
    rows = rows.with_columns(dollars=logs["data"].decimal(6)).filter(pl.col("dollars") >= 100)
    return rows.select(
        *keys(logs),
        symbol=case("PYUSD", USDT=token.equals(known.USDT), USDC=token.equals(known.USDC)),
        kind=case("transfer", mint=sender.equals(NOBODY), burn=recipient.equals(NOBODY)),
        sender=sender.hex(),
        recipient=recipient.hex(),
        dollars="dollars",
    )


def dex_trades(logs: Logs) -> pl.LazyFrame:
    logs = logs.once(known.V2_SWAP, known.CURVE_EXCHANGE, known.BALANCER_SWAP)
    word = logs["data"].word

    def by_side(sells_second: int, sells_first: int) -> pl.Expr:
        chosen = pl.when(word(0).equals("00" * 32)).then(word(sells_second).binary())
        return Bytes(chosen.otherwise(word(sells_first).binary()), is_hex=False).text()

    uniswap = logs.event(known.V2_SWAP, 3, 4).select(
        *keys(logs),
        project=pl.lit("uniswap_v2"),
        pool=logs["address"].hex(),
        taker=party(logs, 2).hex(),
        sold=by_side(1, 0),
        bought=by_side(2, 3),
    )
    curve = logs.event(known.CURVE_EXCHANGE, 2, 4).select(
        *keys(logs),
        project=pl.lit("curve"),
        pool=logs["address"].hex(),
        taker=party(logs, 1).hex(),
        sold=word(1).text(),
        bought=word(3).text(),
    )
    balancer = logs.event(known.BALANCER_SWAP, 4, 2).select(
        *keys(logs),
        project=pl.lit("balancer"),
        pool=logs["topic1"].hex(),
        taker=pl.lit(None, pl.String),
        sold=word(0).text(),
        bought=word(1).text(),
    )
    return pl.concat([uniswap, curve, balancer])


def pool_reserves(logs: Logs) -> pl.LazyFrame:
    word, first, second = logs["data"].word, pl.col("first"), pl.col("second")
    rows = logs.event(known.SYNC, 1, 2).with_columns(first=word(0).low(), second=word(1).low())
    return rows.filter(first > 0).select(
        *keys(logs),
        pair=logs["address"].hex(),
        reserve0=first.cast(pl.Decimal(38, 0)),
        reserve1=second.cast(pl.Decimal(38, 0)),
        price=second.cast(pl.Float64) / first.cast(pl.Float64),
    )


def weth_flows(logs: Logs) -> pl.LazyFrame:
    """Both events have one shape, so this needs no union."""
    wraps, ether = logs["topic0"].equals(known.DEPOSIT), pl.col("ether")
    rows = logs.rows.filter(
        wraps | logs["topic0"].equals(known.WITHDRAWAL),
        logs["address"].equals(known.WETH),
        pl.col("topic1").is_not_null(),
        pl.col("topic2").is_null(),
        logs["data"].size() == 32,
    )
    return rows.with_columns(ether=logs["data"].decimal(18)).select(
        *keys(logs),
        account=party(logs, 1).hex(),
        action=case("unwrap", wrap=wraps),
        ether=pl.when(wraps).then(ether).otherwise(-ether),
    )


def router_approvals(logs: Logs) -> pl.LazyFrame:
    value = logs["data"]
    rows = logs.event(known.APPROVAL, 3, 1).filter(party(logs, 2).is_in(known.ROUTERS))
    return rows.select(
        *keys(logs),
        token=logs["address"].hex(),
        owner=party(logs, 1).hex(),
        spender=party(logs, 2).hex(),
        allowance=value.text(),
        kind=case("limited", revoked=value.equals("00" * 32), unlimited=value.double() > 1e70),
    )


def nft_transfers(logs: Logs) -> pl.LazyFrame:
    logs = logs.once(known.TRANSFER, known.TRANSFER_SINGLE, where=pl.col("topic3").is_not_null())
    word = logs["data"].word

    def arm(rows: pl.LazyFrame, standard: str, sender: int, **columns: pl.Expr) -> pl.LazyFrame:
        return rows.select(
            *keys(logs),
            standard=pl.lit(standard),
            collection=logs["address"].hex(),
            sender=party(logs, sender).hex(),
            recipient=party(logs, sender + 1).hex(),
            **columns,
            is_mint=party(logs, sender).equals(NOBODY),
        )

    erc721, erc1155 = logs.event(known.TRANSFER, 4, 0), logs.event(known.TRANSFER_SINGLE, 4, 2)
    return pl.concat(
        [
            arm(erc721, "erc721", 1, token_id=logs["topic3"].text(), quantity=pl.lit("1")),
            arm(erc1155, "erc1155", 2, token_id=word(0).text(), quantity=word(1).text()),
        ]
    )


def each_item(rows: pl.LazyFrame, name: str) -> pl.LazyFrame:
    count = pl.col(f"{name}_count")
    return rows.filter(count > 0).with_columns(item=pl.int_ranges(count)).explode("item")


def batch_transfers(logs: Logs) -> pl.LazyFrame:
    rows = logs.event(known.TRANSFER_BATCH, 4, 2, dynamic=True)
    rows = tail(logs, tail(logs, rows, 0, 32, "ids"), 1, 32, "amounts").select(
        *keys(logs),
        "data",
        pl.col("^.*_(at|count)$"),
        collection=logs["address"].hex(),
        sender=party(logs, 2).hex(),
        recipient=party(logs, 3).hex(),
    )
    data, item = logs["data"], 32 * pl.col("item")
    return each_item(rows, "ids").select(
        *["block_number", "log_index", "tx_hash", "collection", "sender", "recipient"],
        token_id=data.part(pl.col("ids_at") + item, 32).text(),
        quantity=data.part(pl.col("amounts_at") + item, 32).decimal(),
    )


def seaport_payments(logs: Logs) -> pl.LazyFrame:
    rows = tail(logs, logs.event(known.ORDER_FULFILLED, 3, 4, dynamic=True), 3, 160, "items")
    rows = rows.select(
        *keys(logs),
        *["data", "items_at", "items_count"],
        order_hash=logs["data"].word(0).hex(),
        offerer=party(logs, 1).hex(),
    )
    word = logs["data"].part(pl.col("items_at") + 160 * pl.col("item"), 160).word
    rows = each_item(rows, "items").with_columns(kind=word(0).int32())
    return rows.filter(pl.col("kind").is_in([0, 1])).select(
        *["block_number", "log_index", "tx_hash", "order_hash", "offerer"],
        currency=case("erc20", native=pl.col("kind") == 0),
        token=word(1).address().hex(),
        payee=word(4).address().hex(),
        amount=word(3).decimal(18),
    )


def bridge_messages(logs: Logs) -> pl.LazyFrame:
    data = logs["data"]
    message = data.part(pl.col("message_at"), pl.col("message_count")).hex()
    rows = tail(logs, logs.event(known.SENT_MESSAGE, 2, 4, dynamic=True), 1, 1, "message")
    return rows.with_columns(message=message).select(
        *keys(logs),
        messenger=logs["address"].hex(),
        sender=data.word(0).address().hex(),
        target=party(logs, 1).hex(),
        selector=pl.col("message").str.head(10),
        message="message",
        nonce=data.word(2).text(),
        gas_limit=data.word(3).int64(),
    )


def ens_registrations(logs: Logs) -> pl.LazyFrame:
    data = logs["data"]
    name = data.part(pl.col("name_at"), pl.col("name_count")).binary().cast(pl.String)
    rows = tail(logs, logs.event(known.NAME_REGISTERED, 3, 4, dynamic=True), 0, 1, "name")
    return rows.with_columns(name=name).select(
        *keys(logs),
        name=pl.col("name") + ".eth",
        tier=case("long", short=pl.col("name").str.len_chars() <= 4),
        label=logs["topic1"].hex(),
        owner=party(logs, 2).hex(),
        ether=data.word(1).decimal(18) + data.word(2).decimal(18),
        expires=data.word(3).int64(),
    )


def v3_swaps(logs: Logs) -> pl.LazyFrame:
    word = logs["data"].word
    return logs.event(known.V3_SWAP, 3, 5).select(
        *keys(logs),
        "transaction_index",
        pool=logs["address"].hex(),
        recipient=party(logs, 2).hex(),
        side=case("sell", buy=word(0).part(0, 1).binary().bin.get(0) >= 128),
        amount0=word(0).text(signed=True),
        amount1=word(1).text(signed=True),
        sqrt_price_x96=word(2).text(),
        liquidity=word(3).low().cast(pl.Float64),
        tick=word(4).int32(),
    )
