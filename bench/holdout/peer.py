"""Each SQL file in this folder, as a Polars function of the same name.

This set shows speed on decoders that nobody tuned on: do not profile it, or tune rebundle to it.
These check a log's topics and sizes, but not, as `decode_event` must, each value's range.
"""

from decimal import Decimal

import mainnet as known
import polars as pl
from polars_evm import Bytes, Logs

ZERO = "00" * 32
LOG = "block_number", "log_index"
COINS = [
    (known.USDT, "USDT", 6),
    (known.USDC, "USDC", 6),
    ("6b175474e89094c44da98b954eedeac495271d0f", "DAI", 18),
    ("853d955acef822db058eb8505911ed77f175b99e", "FRAX", 18),
    (known.PYUSD, "PYUSD", 6),
]


def only(logs: Logs, *columns: str) -> Logs:
    """`once` reads every column that it is given."""
    shape = "topic0", "topic1", "topic2", "topic3", "data"
    return Logs(logs.rows.select("block_number", "address", *shape, *columns), logs.is_hex)


def first_item(data: Bytes, head: int) -> pl.Expr:
    """Where the contents of a dynamic argument begin, just after their count."""
    return data.word(head).int64() + 32


def count_before(data: Bytes, start: pl.Expr) -> pl.Expr:
    return data.part(start - 32, 32).int64()


def ether(wei: pl.Expr) -> pl.Expr:
    return wei.cast(pl.Decimal(38, 0)) * pl.lit(Decimal("1e-18"))


def wallet_ledger(logs: Logs) -> pl.LazyFrame:
    value = logs["data"].word(0)
    transfers = logs.event(known.TRANSFER, 3, 1).select(
        *LOG,
        token="address",
        sender=logs["topic1"].address().binary(),
        recipient=logs["topic2"].address().binary(),
        amount=value.double(),
    )
    amount = pl.col("amount")
    transfers = transfers.filter(amount > 0).collect(engine="streaming").lazy()
    return pl.concat(
        transfers.select(*LOG, "token", wallet=side, change=change).filter(
            pl.col("wallet") != bytes(20)
        )
        for side, change in [("sender", -amount), ("recipient", amount)]
    )


def erc20_evt_approval(logs: Logs) -> pl.LazyFrame:
    return logs.event(known.APPROVAL, 3, 1).select(
        "block_number",
        evt_tx_hash="transaction_hash",
        evt_tx_index="transaction_index",
        evt_index="log_index",
        contract_address="address",
        owner=logs["topic1"].address().binary(),
        spender=logs["topic2"].address().binary(),
        value=logs["data"].binary(),
    )


def whale_transfers(logs: Logs) -> pl.LazyFrame:
    address = logs["address"]
    coins = pl.LazyFrame(
        [(address.constant(coin), symbol, 10.0**decimals) for coin, symbol, decimals in COINS],
        schema=["address", "symbol", "unit"],
        orient="row",
    )
    return (
        logs.event(known.TRANSFER, 3, 1)
        .filter(address.is_in([coin for coin, _, _ in COINS]))
        .join(coins, on="address")
        .with_columns(amount_usd=logs["data"].word(0).double() / pl.col("unit"))
        .filter(pl.col("amount_usd") >= 100_000)
        .select(
            *LOG,
            "symbol",
            "amount_usd",
            tx_hash=logs["transaction_hash"].hex(),
            sender=logs["topic1"].address().hex(),
            recipient=logs["topic2"].address().hex(),
        )
    )


def pyusd_activity(logs: Logs) -> pl.LazyFrame:
    sender, recipient = logs["topic1"], logs["topic2"]
    return (
        logs.event(known.TRANSFER, 3, 1)
        .filter(logs["address"].equals(known.PYUSD))
        .select(
            *LOG,
            tx_hash=logs["transaction_hash"].hex(),
            action=pl.when(sender.equals(ZERO))
            .then(pl.lit("mint"))
            .when(recipient.equals(ZERO))
            .then(pl.lit("burn"))
            .otherwise(pl.lit("transfer")),
            sender=sender.address().hex(),
            recipient=recipient.address().hex(),
            amount=logs["data"].word(0).decimal(6),
        )
        .sort(LOG)
    )


def v2_tokens_bought(logs: Logs) -> pl.LazyFrame:
    logs = only(logs, "log_index", "transaction_hash").once(known.V2_SWAP, known.TRANSFER)
    data = logs["data"]
    swaps = logs.event(known.V2_SWAP, 3, 4).select(
        *LOG,
        tx_hash="transaction_hash",
        pair="address",
        payer=logs["address"].part(0, 20).stored(),
        taker=logs["topic2"].address().binary(),
        sold_raw=data.word((~data.word(2).equals(ZERO)).cast(pl.Int64)).binary(),
    )
    transfers = logs.event(known.TRANSFER, 3, 1).select(
        "block_number",
        "data",
        tx_hash="transaction_hash",
        payer=logs["topic1"].address().stored(),
        sent_at="log_index",
        token_bought="address",
    )
    return (
        transfers.join(swaps, on=["block_number", "tx_hash", "payer"])
        .filter(pl.col("sent_at") < pl.col("log_index"))
        .select(
            *LOG, "tx_hash", "pair", "taker", "token_bought", "sold_raw", bought_raw=data.binary()
        )
    )


def v3_pool_stats(logs: Logs) -> pl.LazyFrame:
    data, block, tick = logs["data"], pl.col("block_number"), pl.col("tick")
    return (
        logs.event(known.V3_SWAP, 3, 5)
        .select(
            block,
            "address",
            "topic2",
            period=block // 100,
            volume0=data.word(0).integer(pl.Int128, 16).abs(),
            volume1=data.word(1).integer(pl.Int128, 16).abs(),
            tick=data.word(4).int32(),
        )
        .group_by("period", "address")
        .agg(
            block.min(),
            pl.col("volume0", "volume1").sum(),
            swaps=pl.len(),
            traders=pl.col("topic2").n_unique(),
            low_tick=tick.min(),
            high_tick=tick.max(),
        )
        .with_columns(pl.col("volume0", "volume1").cast(pl.Float64), pool=logs["address"].hex())
        .drop("period", "address")
    )


def sandwiched_swaps(logs: Logs) -> pl.LazyFrame:
    """One sort and plain shifts, which spare Polars a window for each of many small groups."""
    block, pair, sender, sells = map(pl.col, ["block_number", "address", "topic1", "sells"])
    return (
        logs.event(known.V2_SWAP, 3, 4)
        .select(*LOG, "transaction_hash", pair, sender, sells=~logs["data"].word(0).equals(ZERO))
        .sort(block, pair, "log_index")
        .with_columns(bot=sender.shift(1))
        .filter(
            block.shift(1) == block.shift(-1),
            pair.shift(1) == pair.shift(-1),
            pl.col("bot") == sender.shift(-1),
            pl.col("bot") != sender,
            sells.shift(1) == sells,
            sells.shift(-1) != sells,
        )
        .select(
            *LOG,
            victim_tx=logs["transaction_hash"].hex(),
            pair=logs["address"].hex(),
            bot=logs["bot"].address().hex(),
        )
    )


def curve_base_trades(logs: Logs) -> pl.LazyFrame:
    data = logs["data"]
    return logs.event(known.CURVE_EXCHANGE, 2, 4).select(
        "block_number",
        project=pl.lit("curve"),
        version=pl.lit("1"),
        project_contract_address="address",
        taker=logs["topic1"].address().binary(),
        sold_id=data.word(0).int32(),
        bought_id=data.word(2).int32(),
        token_sold_amount_raw=data.word(1).binary(),
        token_bought_amount_raw=data.word(3).binary(),
        tx_hash="transaction_hash",
        evt_index="log_index",
    )


def nft_mints(logs: Logs) -> pl.LazyFrame:
    logs = only(logs, "transaction_hash").once(
        known.TRANSFER, known.TRANSFER_SINGLE, where=pl.col("topic3").is_not_null()
    )
    keys = "block_number", "transaction_hash", "address"
    erc721 = logs.event(known.TRANSFER, 4, 0).filter(logs["topic1"].equals(ZERO))
    erc1155 = logs.event(known.TRANSFER_SINGLE, 4, 2).filter(logs["topic2"].equals(ZERO))
    one, quantity = pl.lit(1, pl.Int64), logs["data"].word(1).int64()
    mints = [
        erc721.select(*keys, standard=pl.lit("erc721"), minter="topic2", items=one),
        erc1155.select(*keys, standard=pl.lit("erc1155"), minter="topic3", items=quantity),
    ]
    return (
        pl.concat(mints)
        .group_by(*keys, "standard", "minter")
        .agg(pl.col("items").sum())
        .select(
            "block_number",
            "standard",
            "items",
            tx_hash=logs["transaction_hash"].hex(),
            collection=logs["address"].hex(),
            minter=logs["minter"].address().hex(),
        )
    )


def seaport_fees(logs: Logs) -> pl.LazyFrame:
    data, start, wei = logs["data"], pl.col("start"), pl.col("wei")
    offer, item = data.part(pl.col("offer"), 128), data.part(pl.col("item"), 160)
    is_fee = item.word(4).stored() != logs["topic1"].word(0).stored()
    return (
        logs.event(known.ORDER_FULFILLED, 3, 6, dynamic=True)
        .with_columns(offer=first_item(data, 2), start=first_item(data, 3))
        .filter(count_before(data, pl.col("offer")) > 0, offer.word(0).int32().is_in([2, 3]))
        .select(
            *LOG,
            "topic1",
            "data",
            collection=offer.word(1).address().hex(),
            item=pl.int_ranges(start, start + 160 * count_before(data, start), 160),
        )
        .explode("item")
        .filter(item.word(0).equals(ZERO) | item.word(1).address().equals(known.WETH))
        .with_columns(wei=item.word(3).low().cast(pl.Int128))
        .with_columns(fee=pl.when(is_fee).then(wei).otherwise(0))
        .group_by(LOG)
        .agg(pl.col("collection", "topic1").first(), pl.col("wei", "fee").sum())
        .select(
            *LOG,
            "collection",
            seller=logs["topic1"].address().hex(),
            price_eth=ether(wei),
            fees_eth=ether(pl.col("fee")),
        )
    )


def rollup_messages(logs: Logs) -> pl.LazyFrame:
    data, start = logs["data"], pl.col("start")
    return (
        logs.event(known.SENT_MESSAGE, 2, 5, dynamic=True)
        .with_columns(start=first_item(data, 1))
        .with_columns(message=data.part(start, count_before(data, start)).binary())
        .select(
            *LOG,
            "message",
            tx_hash=logs["transaction_hash"].hex(),
            messenger=logs["address"].hex(),
            sender=data.word(0).address().hex(),
            target=logs["topic1"].address().hex(),
            nonce=data.word(2).int64(),
            gas_limit=data.word(3).int64(),
            selector=Bytes(pl.col("message"), is_hex=False).part(0, 4).hex(),
        )
    )


def ens_dao_income(logs: Logs) -> pl.LazyFrame:
    data, start, name = logs["data"], pl.col("start"), pl.col("name")
    tiers = {3: "3 letters", 4: "4 letters"}
    return (
        logs.event(known.NAME_REGISTERED, 3, 5, dynamic=True)
        .with_columns(start=first_item(data, 0), premium=data.word(2).low())
        .with_columns(name=data.part(start, count_before(data, start)).binary().cast(pl.String))
        .select(
            *LOG,
            name + ".eth",
            tier=name.str.len_chars().replace_strict(tiers, default="5 or more"),
            owner=logs["topic2"].address().hex(),
            income_eth=ether(data.word(1).low() + pl.col("premium")),
            paid_premium=pl.col("premium") > 0,
            expires_on=(data.word(3).int64() // 86_400).cast(pl.Date),
        )
    )
