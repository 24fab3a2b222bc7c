"""Each SQL file in this folder, as a Polars function of the same name.

These check a log's topics and sizes, but not, as `decode_event` must, each value's range.
"""

import mainnet as known
import polars as pl
from polars import col
from polars_evm import BLOCK, BLOCK_TIME, BY_HASH, BY_INDEX, Logs, Table, timed

LOG = [*BY_HASH, "log_index"]
FROM, TO = col("from_address").alias("tx_from"), col("to_address").alias("tx_to")


def parties(logs: Logs, first: int = 1) -> dict[str, pl.Expr]:
    return {"sender": logs.indexed(first).binary(), "recipient": logs.indexed(first + 1).binary()}


def token_transfers(logs: Logs, transactions: Table, blocks: Table) -> pl.LazyFrame:
    rows = logs.event(known.TRANSFER, 3, 1).select(
        *LOG, token="address", **parties(logs), amount=logs["data"].binary()
    )
    times = blocks.rows.select(BLOCK, BLOCK_TIME, block_month=BLOCK_TIME.dt.date().dt.month_start())
    return rows.join(transactions.rows.select(*BY_HASH, FROM, TO), BY_HASH).join(times, BLOCK)


def dex_trades(logs: Logs, transactions: Table, blocks: Table) -> pl.LazyFrame:
    logs = logs.only(*LOG, "address").once(known.V2_SWAP, known.V3_SWAP, known.CURVE_EXCHANGE)
    word = logs["data"].word
    shapes = [
        ("uniswap_v2", known.V2_SWAP, 3, 4, word(0).low()),
        ("uniswap_v3", known.V3_SWAP, 3, 5, word(0).integer(pl.Int128, 16)),
        ("curve", known.CURVE_EXCHANGE, 2, 4, word(1).low()),
    ]
    trades = pl.concat(
        logs.event(event, topics, words).select(
            *LOG,
            pool="address",
            project=pl.lit(project),
            taker=logs.indexed(topics - 1).binary(),
            sold=sold.cast(pl.Float64),
        )
        for project, event, topics, words, sold in shapes
    )
    return timed(trades.join(transactions.rows.select(*BY_HASH, FROM, TO), BY_HASH), blocks)


def nft_transfers(logs: Logs, transactions: Table, blocks: Table) -> pl.LazyFrame:
    kept = [*LOG, "transaction_index"]
    logs = logs.only(*kept, "address").once(
        known.TRANSFER, known.TRANSFER_SINGLE, where=col("topic3").is_not_null()
    )
    shapes = [
        ("erc721", known.TRANSFER, 0, 1, logs["topic3"]),
        ("erc1155", known.TRANSFER_SINGLE, 2, 2, logs["data"].word(0)),
    ]
    moves = pl.concat(
        logs.event(event, 4, words).select(
            *kept,
            standard=pl.lit(standard),
            collection="address",
            **parties(logs, first),
            token_id=item.binary(),
        )
        for standard, event, words, first, item in shapes
    )
    senders = transactions.rows.select(*BY_INDEX, executed_by="from_address")
    return timed(moves.join(senders, BY_INDEX).drop("transaction_index"), blocks)


def approvals(logs: Logs, transactions: Table, blocks: Table) -> pl.LazyFrame:
    rows = logs.event(known.APPROVAL, 3, 1).select(
        *LOG,
        token="address",
        owner=logs.indexed(1).binary(),
        spender=logs.indexed(2).binary(),
        amount=logs["data"].binary(),
    )
    senders = transactions.rows.select("transaction_hash", "from_address")
    rows = rows.join(senders, "transaction_hash", "left").with_columns(
        sent_by_owner=transactions["from_address"].binary() == col("owner")
    )
    return timed(rows.drop("from_address"), blocks)


def gas_fees(transactions: Table, blocks: Table) -> pl.LazyFrame:
    gas, base = col("gas_used").cast(pl.Float64), col("base_fee_per_gas")
    headers = blocks.rows.select(BLOCK, BLOCK_TIME, base, builder="author")
    return transactions.rows.join(headers, BLOCK).select(
        *BY_HASH,
        "block_time",
        FROM,
        "builder",
        pricing=pl.when(transaction_type=2).then(pl.lit("dynamic")).otherwise(pl.lit("legacy")),
        burnt=gas * base * 1e-9,
        tip=gas * (col("gas_price") - base) * 1e-9,
    )


def tx_activity(logs: Logs, transactions: Table) -> pl.LazyFrame:
    totals = logs.rows.group_by(BY_INDEX).agg(
        events=pl.len(),
        transfers=logs["topic0"].equals(known.TRANSFER).sum(),
        first_log=pl.min("log_index"),
    )
    rows = transactions.rows.filter("success").join(totals, BY_INDEX, "left")
    return rows.select(
        *BY_HASH, TO, "gas_used", col("events", "transfers").fill_null(0), "first_log"
    )


def transfer_legs(logs: Logs, transactions: Table, blocks: Table) -> pl.LazyFrame:
    moves = logs.event(known.TRANSFER, 3, 1).filter(logs["address"].equals(known.WETH))
    # The files are in the order of the logs, so neither window needs a sort.
    legs = moves.select(
        *LOG, recipient=logs.indexed(2).binary(), amount=logs["data"].low().cast(pl.Float64)
    ).with_columns(
        leg=col("log_index").cum_count().over(BY_HASH),
        last_recipient=col("recipient").shift().over(BY_HASH),
    )
    return timed(legs.join(transactions.rows.select(*BY_HASH, FROM), BY_HASH), blocks)


def dollar_flows(logs: Logs, blocks: Table) -> pl.LazyFrame:
    coins = logs.event(known.TRANSFER, 3, 1).filter(logs["address"].is_in([known.USDT, known.USDC]))
    moves = coins.select(BLOCK, token="address", **parties(logs), net=logs["data"].decimal(6))
    moves = moves.collect(engine="streaming").lazy()
    sides = [
        moves.select(BLOCK, "token", wallet=wallet, net=net)
        for wallet, net in [("recipient", col("net")), ("sender", -col("net"))]
    ]
    flows = pl.concat(sides).group_by(BLOCK, "token", "wallet").agg(pl.sum("net"), moves=pl.len())
    return timed(flows, blocks)


def ether_transfers(logs: Logs, transactions: Table, traces: Table, blocks: Table) -> pl.LazyFrame:
    native = traces.rows.filter(
        col("error").is_null(),
        col("action_value") != "0",
        ~col("action_call_type").is_in(["delegatecall", "staticcall"], nulls_equal=True),
    ).select(
        *BY_INDEX,
        kind=pl.lit("native"),
        position="trace_address",
        sender=traces["action_from"].hex(),
        recipient=traces["action_to"].hex(),
        wei=col("action_value").cast(pl.Decimal(38, 0)),
    )
    deposits = logs.event(known.DEPOSIT, 2, 1).filter(logs["address"].equals(known.WETH))
    wraps = deposits.select(
        *BY_INDEX,
        kind=pl.lit("wrap"),
        position=col("log_index").cast(pl.String),
        sender=logs["address"].hex(),
        recipient=logs.indexed(1).hex(),
        wei=logs["data"].decimal(),
    )
    sent = transactions.rows.filter("success").select(*BY_INDEX, "transaction_hash", "from_address")
    rows = pl.concat([native, wraps]).join(sent, BY_INDEX)
    rows = rows.with_columns(
        tx_hash=transactions["transaction_hash"].hex(), tx_from=transactions["from_address"].hex()
    )
    return timed(rows.drop("transaction_hash", "from_address"), blocks)


def token_calls(traces: Table) -> pl.LazyFrame:
    call = traces["action_input"]
    arguments = call.part(4, 64)
    calls = traces.rows.filter(
        col("action_call_type") == "call",
        col("error").is_null(),
        call.part(0, 4).equals("a9059cbb"),
        call.size() >= 68,
    ).select(
        BLOCK,
        "result_gas_used",
        token="action_to",
        to=arguments.word(0).address().stored(),
        amount=arguments.word(1).low().cast(pl.Float64),
    )
    return calls.group_by(BLOCK, "token").agg(
        calls=pl.len(),
        recipients=col("to").n_unique(),
        gas=pl.sum("result_gas_used"),
        largest=pl.max("amount"),
    )


def closing_liquidity(logs: Logs) -> pl.LazyFrame:
    logs = logs.only(BLOCK, "log_index", "address").once(known.SYNC, known.V3_SWAP)
    shapes = (2, known.SYNC, 1, 2, 1), (3, known.V3_SWAP, 3, 5, 3)
    updates = pl.concat(
        logs.event(event, topics, words).select(
            BLOCK, "log_index", pool="address", version=version, depth=logs["data"].word(at).low()
        )
        for version, event, topics, words, at in shapes
    )
    last = updates.filter(col("log_index") == pl.max("log_index").over(BLOCK, "pool"))
    return last.select(BLOCK, "pool", "version", col("depth").cast(pl.String))


def gas_guzzlers(transactions: Table, blocks: Table) -> pl.LazyFrame:
    ranked = (
        transactions.rows.filter(col("to_address").is_not_null(), col("n_input_bytes") > 0)
        .group_by(BLOCK, contract="to_address")
        .agg(gas=pl.sum("gas_used"), calls=pl.len())
        .with_columns(place=col("gas").rank("min", descending=True).over(BLOCK))
        .filter(col("place") <= 10)
    )
    rows = ranked.join(blocks.rows.select(BLOCK, BLOCK_TIME, "gas_used"), BLOCK)
    return rows.with_columns(share=col("gas") / col("gas_used")).drop("gas_used")
