"""The hundred models of a busy day, in the mix of the changes to Dune's Spellbook in 2026.

52 are of one protocol, 12 of named addresses, and 36 are broad: the sets `analysts`, `mixed` and
`realistic`. In all, 38 read transactions, 26 prices and 12 a list of tokens. Each narrow model is
built twice, step by step: as SQL, and as a Polars function.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import mainnet
import polars as pl
import protocols
import sets
from polars import col
from polars_evm import BLOCK, BY_HASH, Logs, Table
from polars_lookups import lookup, prices_during, times
from protocols import Protocol
from work import Job

BROAD = ["analysts", "mixed", "realistic"]
NAMED, WITH_TRANSACTIONS, WITH_PRICES, WITH_TOKENS = 12, 21, 24, 11
SWAP = (
    "Swap(address indexed sender, uint256 in0, uint256 in1, uint256 out0, uint256 out1, "
    "address indexed to)"
)
TRANSFER = "Transfer(address indexed from, address indexed to, uint256 value)"
KEYS = "block_number, transaction_hash"

Scans = dict[str, pl.LazyFrame]
Rows = Callable[[Scans], pl.LazyFrame]


@dataclass(frozen=True)
class Model:
    """Its first step gives the keys, `position`, `contract`, `party`, `token` and `amount`."""

    sql: str
    rows: Rows

    def then(self, sql: str, step: Callable[[pl.LazyFrame, Scans], pl.LazyFrame]) -> "Model":
        """In `sql`, `{}` stands for the rows so far."""
        return Model(sql.format(f"(\n{self.sql}\n) x"), lambda it: step(self.rows(it), it))


def listed(addresses: list[str]) -> str:
    return ", ".join(f"0x{it}" for it in addresses)


def decoded(signature: str) -> str:
    call = f"decode_event('{signature}', topic0, topic1, topic2, topic3, data)"
    return f"(SELECT *, {call} AS e FROM logs) l"


def events(rows: pl.LazyFrame, party: int, word: int, token: pl.Expr) -> pl.LazyFrame:
    logs = Logs(rows, False)
    return rows.select(
        *BY_HASH,
        position="log_index",
        contract="address",
        party=logs.indexed(party).binary(),
        token=token,
        amount=logs["data"].word(word).decimal(),
    )


def selected(party: str, token: str, amount: str) -> str:
    return (
        "SELECT l.block_number, l.transaction_hash, l.log_index AS position, l.address AS contract, "
        f"{party} AS party, {token} AS token, uint256_to_decimal({amount}) AS amount\nFROM "
    )


WETH_SQL, WETH = f"0x{mainnet.WETH}", pl.lit(bytes.fromhex(mainnet.WETH))


def own_event(p: Protocol) -> Model:
    """A union of its two events, such as deposits and withdrawals."""
    at = [p.address(rank) for rank in range(3)]
    arms = [
        selected("substr(l.topic1, 13, 20)", WETH_SQL, f"substr(l.data, {1 + 32 * it}, 32)")
        + f"logs l WHERE l.topic0 = 0x{p.event(it)} AND l.address IN ({listed(at)})"
        for it in range(2)
    ]

    def rows(scans: Scans) -> pl.LazyFrame:
        logs = Logs(scans["logs"], False).only(*BY_HASH, "log_index", "address")
        own = logs.once(p.event(0), p.event(1), where=logs["address"].is_in(at)).rows
        return pl.concat(
            events(own.filter(logs["topic0"].equals(p.event(it))), 1, it, WETH) for it in range(2)
        )

    return Model("\nUNION ALL\n".join(arms), rows)


def fork(p: Protocol) -> Model:
    at = [p.address(rank) for rank in range(3)]

    def rows(scans: Scans) -> pl.LazyFrame:
        logs = Logs(scans["logs"], False)
        return events(
            logs.event(mainnet.V2_SWAP, 3, 4).filter(logs["address"].is_in(at)), 2, 1, WETH
        )

    where = f" WHERE l.e IS NOT NULL AND l.address IN ({listed(at)})"
    return Model(selected("l.e.to", WETH_SQL, "l.e.in1") + decoded(SWAP) + where, rows)


def factory(p: Protocol) -> Model:
    def rows(scans: Scans) -> pl.LazyFrame:
        pairs = lookup("pairs").filter(col("factory") == bytes.fromhex(p.address(999)))
        swaps = Logs(scans["logs"], False).event(mainnet.V2_SWAP, 3, 4)
        return events(
            swaps.join(pairs.lazy(), left_on="address", right_on="pair"), 2, 1, col("token")
        )

    join = f" JOIN pairs p ON p.pair = l.address WHERE l.e IS NOT NULL AND p.factory = 0x{p.address(999)}"
    return Model(selected("l.e.to", "p.token", "l.e.in1") + decoded(SWAP) + join, rows)


def token(p: Protocol) -> Model:
    def rows(scans: Scans) -> pl.LazyFrame:
        logs = Logs(scans["logs"], False)
        own = logs.event(mainnet.TRANSFER, 3, 1).filter(logs["address"].equals(p.address()))
        return events(own, 2, 0, col("address"))

    where = f" WHERE l.e IS NOT NULL AND l.address = 0x{p.address()}"
    return Model(selected("l.e.to", "l.address", "l.e.value") + decoded(TRANSFER) + where, rows)


def calls(p: Protocol) -> Model:
    """Of one function, from the traces."""
    selector = p.event(0)[:8]

    def rows(scans: Scans) -> pl.LazyFrame:
        traces = Table(scans["traces"], False)
        given = traces["action_input"]
        own = traces["action_to"].equals(p.address()), given.part(0, 4).equals(selector)
        return traces.rows.filter(*own, col("error").is_null()).select(
            *BY_HASH,
            position="subtraces",
            contract="action_to",
            party="action_from",
            token=WETH,
            amount=given.part(4, 32).decimal(),
        )

    sql = (
        f"SELECT {KEYS}, subtraces AS position, action_to AS contract, action_from AS party, "
        f"{WETH_SQL} AS token, uint256_to_decimal(substr(action_input, 5, 32)) AS amount\n"
        f"FROM traces WHERE action_to = 0x{p.address()} "
        f"AND substr(action_input, 1, 4) = 0x{selector} AND error IS NULL"
    )
    return Model(sql, rows)


def payments_to(p: Protocol) -> Model:
    """Of any token, to named addresses."""
    at = [p.address(rank) for rank in range(3)]

    def rows(scans: Scans) -> pl.LazyFrame:
        logs = Logs(scans["logs"], False)
        own = logs.event(mainnet.TRANSFER, 3, 1).filter(logs.indexed(2).is_in(at))
        return events(own, 1, 0, col("address"))

    where = f" WHERE l.e IS NOT NULL AND l.e.to IN ({listed(at)})"
    return Model(selected("l.e.from", "l.address", "l.e.value") + decoded(TRANSFER) + where, rows)


def grouped(model: Model) -> Model:
    keys = [*BY_HASH, "contract", "party", "token"]
    return model.then(
        f"SELECT {', '.join(keys)}, min(position) AS position, sum(amount) AS amount "
        "FROM {} GROUP BY 1, 2, 3, 4, 5",
        lambda rows, _: rows.group_by(keys).agg(pl.min("position"), pl.sum("amount")),
    )


def ranked(model: Model) -> Model:
    rank = col("position").rank("min").over(BLOCK, "contract")
    return model.then(
        "SELECT x.*, rank() OVER (PARTITION BY block_number, contract ORDER BY position) AS nth "
        "FROM {}",
        lambda rows, _: rows.with_columns(nth=rank),
    )


def with_transactions(model: Model) -> Model:
    return model.then(
        "SELECT x.*, t.from_address, t.to_address FROM {} JOIN transactions t "
        "ON t.block_number = x.block_number AND t.transaction_hash = x.transaction_hash",
        lambda rows, scans: rows.join(
            scans["transactions"].select(*BY_HASH, "from_address", "to_address"), BY_HASH
        ),
    )


def with_tokens(model: Model) -> Model:
    return model.then(
        "SELECT x.*, k.symbol, k.decimals FROM {} LEFT JOIN tokens k ON k.token = x.token",
        lambda rows, _: rows.join(lookup("tokens").lazy(), "token", "left"),
    )


def with_times(model: Model, is_priced: bool) -> Model:
    def step(rows: pl.LazyFrame, scans: Scans) -> pl.LazyFrame:
        rows = rows.join((when := times(Table(scans["blocks"], False))).lazy(), BLOCK)
        if is_priced:
            rows = rows.join(prices_during(when), ["token", "minute"], "left")
        return rows.drop("minute")

    sql = f"SELECT x.*, to_timestamp(b.timestamp) AS block_time{', p.price' * is_priced} "
    sql += "FROM {} JOIN blocks b ON b.block_number = x.block_number"
    prices = (
        "\nLEFT JOIN prices p ON p.token = x.token "
        "AND p.minute = date_trunc('minute', to_timestamp(b.timestamp))"
    )
    return model.then(sql + prices * is_priced, step)


def spread(number: int, count: int, stride: int) -> bool:
    """True for `count` of the protocols. Each odd stride chooses others."""
    return number * stride % protocols.COUNT < count


@functools.cache
def narrow(seed: int) -> dict[str, Model]:
    models = {}
    for p in protocols.every(seed):
        first = {it.__name__: it for it in (own_event, fork, factory, token)}[p.kind]
        if spread(p.number, NAMED, 11):
            first = token if p.kind == "token" else payments_to
        elif p.kind == "own_event" and spread(p.number, 28, 13):
            first = calls
        model = first(p)
        for step, count, stride in [
            (grouped, 19, 7),
            (ranked, 15, 29),
            (with_transactions, WITH_TRANSACTIONS, 19),
            (with_tokens, WITH_TOKENS, 23),
        ]:
            model = step(model) if spread(p.number, count, stride) else model
        if spread(p.number, 52, 37):
            model = with_times(model, spread(p.number, WITH_PRICES, 37))
        models[f"{first.__name__}_{p.number:02}"] = model
    return models


def jobs(seed: int, folder: Path) -> list[Job]:
    """Writes each model's SQL. A broad one is named for its set."""
    texts = {name: model.sql for name, model in narrow(seed).items()}
    for name in BROAD:
        texts |= {f"{name}_{it.stem}": it.read_text() for it in sets.SETS[name].glob("*.sql")}
    folder.mkdir(parents=True, exist_ok=True)
    for name, text in texts.items():
        (folder / f"{name}.sql").write_text(text)
    return [Job(folder / f"{name}.sql") for name in sorted(texts)]


def rows(seed: int, job: Job, scans: Scans) -> pl.LazyFrame:
    if job.name in narrow(seed):
        return narrow(seed)[job.name].rows(scans)
    folder, name = job.name.split("_", 1)
    return sets.rows("binary", Job(Path(folder, name)), scans)
