"""Each SQL file in this folder, as a Polars function of the same name. Never profile this set."""

import mainnet as known
import polars as pl
from polars import col
from polars_evm import BLOCK, BLOCK_TIME, BY_HASH, BY_INDEX, Logs, Table, timed

NOBODY = "00" * 20


def supply_events(logs: Logs, transactions: Table, blocks: Table) -> pl.LazyFrame:
    minted, burnt = (logs.indexed(topic).equals(NOBODY) for topic in (1, 2))
    logs = logs.only(*BY_INDEX, "log_index", "address").once(known.TRANSFER, where=minted | burnt)
    events = pl.concat(
        logs.event(known.TRANSFER, 3, 1)
        .filter(applies)
        .select(
            *BY_INDEX,
            "log_index",
            token_address=logs["address"].hex(),
            action=pl.lit(action),
            account=logs.indexed(topic).hex(),
            amount_raw=logs["data"].text(),
        )
        for action, applies, topic in [("mint", minted, 2), ("burn", burnt, 1)]
    )
    sent = transactions.rows.select(*BY_INDEX, "transaction_hash", "from_address")
    hours = blocks.rows.select(BLOCK, block_hour=BLOCK_TIME.dt.truncate("1h"))
    return (
        events.join(sent, BY_INDEX)
        .join(hours, BLOCK)
        .with_columns(
            tx_hash=transactions["transaction_hash"].hex(),
            origin=transactions["from_address"].hex(),
        )
        .drop("transaction_index", "transaction_hash", "from_address")
    )


def reverted_calls(transactions: Table, traces: Table, blocks: Table) -> pl.LazyFrame:
    failures = traces.rows.filter(col("error").is_not_null()).select(
        *BY_HASH, "trace_address", callee="action_to", reason="error"
    )
    sent = transactions.rows.select(
        *BY_HASH,
        "nonce",
        tx_failed=~col("success"),
        origin="from_address",
        gas_left=col("gas_limit") - col("gas_used"),
    )
    return timed(sent.join(failures, BY_HASH), blocks)


def deployments(transactions: Table, traces: Table, blocks: Table) -> pl.LazyFrame:
    created = traces.rows.filter(col("action_type") == "create", col("error").is_null())
    rows = created.join(transactions.rows.filter("success"), BY_HASH)
    rows = rows.join(blocks.rows.select(BLOCK, "timestamp", "base_fee_per_gas"), BLOCK)
    return rows.select(
        BLOCK,
        "nonce",
        block_date=BLOCK_TIME.dt.date(),
        contract_address=traces["result_address"].hex(),
        deployer=traces["action_from"].hex(),
        tx_hash=traces["transaction_hash"].hex(),
        priority_fee=col("gas_price") - col("base_fee_per_gas"),
        init_size="n_input_bytes",
    )


def swaps_with_reserves(logs: Logs, blocks: Table) -> pl.LazyFrame:
    logs = logs.only(*BY_HASH, "log_index", "address").once(known.V2_SWAP, known.SYNC)
    word = logs["data"].word
    swaps = logs.event(known.V2_SWAP, 3, 4).select(
        *BY_HASH,
        "log_index",
        pair="address",
        amount1_in=word(1).binary(),
        amount1_out=word(3).binary(),
    )
    syncs = logs.event(known.SYNC, 1, 2).select(
        BLOCK,
        col("log_index") + 1,
        pair="address",
        reserve0=word(0).low().cast(pl.Float64),
        reserve1=word(1).low().cast(pl.Float64),
    )
    return timed(swaps.join(syncs, [BLOCK, "pair", "log_index"]), blocks)


def order_gas(logs: Logs, transactions: Table) -> pl.LazyFrame:
    fills = logs.event(known.ORDER_FULFILLED, 3, 6, dynamic=True).select(
        *BY_HASH,
        "log_index",
        order_hash=logs["data"].word(0).binary(),
        maker=logs.indexed(1).binary(),
        taker=logs["data"].word(1).address().binary(),
    )
    sent = transactions.rows.select(
        "transaction_hash", "gas_used", aggregator="to_address", tx_value="value_f64"
    )
    return (
        fills.with_columns(fills_in_tx=pl.len().over("transaction_hash"))
        .join(sent, "transaction_hash")
        .with_columns(gas_per_fill=col("gas_used") / col("fills_in_tx"))
        .drop("gas_used")
    )


def router_share(logs: Logs, transactions: Table) -> pl.LazyFrame:
    logs = logs.only(*BY_HASH).once(known.V2_SWAP, known.V3_SWAP)
    swaps = pl.concat(
        logs.event(event, 3, words).select(*BY_HASH, version=pl.lit(version))
        for version, event, words in [("2", known.V2_SWAP, 4), ("3", known.V3_SWAP, 5)]
    )
    return (
        swaps.join(transactions.rows, BY_HASH)
        .group_by(BLOCK, "version", router="to_address")
        .agg(
            swap_count=pl.len(),
            trader_count=col("from_address").n_unique(),
            max_gas_price=pl.max("gas_price"),
        )
    )


def bulk_senders(logs: Logs, transactions: Table, blocks: Table) -> pl.LazyFrame:
    batches = (
        logs.event(known.TRANSFER, 3, 1)
        .select(
            *BY_HASH, "topic1", token_address="address", amount=logs["data"].low().cast(pl.Float64)
        )
        .group_by(*BY_HASH, "token_address", "topic1")
        .agg(payouts=pl.len(), smallest=pl.min("amount"), largest=pl.max("amount"))
        .filter(col("payouts") >= 5)
        .with_columns(
            distributor=logs.indexed(1).binary(), is_flat=col("smallest") == col("largest")
        )
        .drop("topic1")
    )
    gas = transactions.rows.select(*BY_HASH, "gas_used")
    return timed(batches.join(gas, BY_HASH, "left"), blocks)


def active_addresses(transactions: Table) -> pl.LazyFrame:
    successful = transactions.rows.filter("success").select(*BY_INDEX, "from_address", "to_address")
    successful = successful.collect(engine="streaming").lazy()
    touches = pl.concat(
        successful.select(*BY_INDEX, account=party, sent=sent, received=1 - sent).drop_nulls(
            "account"
        )
        for party, sent in [("from_address", 1), ("to_address", 0)]
    )
    return touches.group_by(BLOCK, "account").agg(
        txs_sent=pl.sum("sent"),
        txs_received=pl.sum("received"),
        first_position=pl.min("transaction_index"),
    )


def call_trees(transactions: Table, traces: Table) -> pl.LazyFrame:
    trees = traces.rows.group_by(BY_INDEX).agg(
        call_count=pl.len(),
        read_count=(col("action_call_type") == "staticcall").sum(),
        revert_count=pl.count("error"),
        widest=pl.max("subtraces"),
    )
    sent = transactions.rows.select(
        *BY_INDEX, "transaction_hash", origin="from_address", entry_point="to_address"
    )
    return trees.filter(col("call_count") > 1).join(sent, BY_INDEX).drop("transaction_index")


def confirmed_approvals(logs: Logs, traces: Table) -> pl.LazyFrame:
    call, keys = traces["action_input"], [*BY_INDEX, "token_address"]
    calls = traces.rows.filter(
        call.part(0, 4).equals("095ea7b3"),
        call.size() >= 68,
        col("action_call_type") == "call",
        col("error").is_null(),
    ).select(
        *BY_INDEX,
        "transaction_hash",
        "trace_address",
        token_address="action_to",
        caller="action_from",
        allowance=call.part(36, 32).binary(),
    )
    events = logs.event(known.APPROVAL, 3, 1).select(
        *BY_INDEX,
        "log_index",
        token_address="address",
        owner=logs.indexed(1).binary(),
        spender=logs.indexed(2).binary(),
    )
    # The files are in the order of the logs.
    return calls.join(events.unique(keys, keep="last"), keys).drop("transaction_index")


def wrapped_positions(logs: Logs) -> pl.LazyFrame:
    """Both events have one shape, so without a union the rows stay in order."""
    amount, deposits = logs["data"].decimal(18), logs["topic0"].equals(known.DEPOSIT)
    changes = logs.rows.filter(
        deposits | logs["topic0"].equals(known.WITHDRAWAL),
        logs["address"].equals(known.WETH),
        col("topic1").is_not_null(),
        col("topic2").is_null(),
        logs["data"].size() == 32,
    ).select(
        BLOCK,
        "log_index",
        account=logs.indexed(1).hex(),
        delta=amount * pl.when(deposits).then(1).otherwise(-1),
    )
    return changes.with_columns(change_in_block=col("delta").cum_sum().over(BLOCK, "account"))


def plain_payments(logs: Logs, transactions: Table, blocks: Table) -> pl.LazyFrame:
    swaps = logs.rows.filter(logs["topic0"].equals(known.V3_SWAP)).select(BY_INDEX)
    is_tether = logs["address"].equals(known.USDT)
    coins = logs.event(known.TRANSFER, 3, 1).filter(logs["address"].is_in([known.USDT, known.USDC]))
    coins = coins.join(swaps, BY_INDEX, "anti").select(
        *BY_HASH,
        symbol=pl.when(is_tether).then(pl.lit("USDT")).otherwise(pl.lit("USDC")),
        payer=logs.indexed(1).hex(),
        payee=logs.indexed(2).hex(),
        amount=logs["data"].low().cast(pl.Float64) * 1e-6,
    )
    ether = transactions.rows.filter(col("n_input_bytes") == 0, col("value_f64") > 0, "success")
    ether = ether.select(
        *BY_HASH,
        symbol=pl.lit("ETH"),
        payer=transactions["from_address"].hex(),
        payee=transactions["to_address"].hex(),
        amount=col("value_f64") * 1e-18,
    )
    return timed(pl.concat([coins, ether]), blocks)
