"""Analysts' models over a small chain, in which the paths for large data are in play.

Its files are large enough for filters, and its contracts have lifetimes, so that filters skip row
groups and bundles. Its prices are too many to be held, so they are read by the period. A
transaction's logs lie together, as the operators hope, except in the seeds that shuffle them.
"""

from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from data import Type
from scope import Column, Relation
from tree import Sql, listed, sql

# Lower seeds have the tables of data.py.
FIRST_CHAIN_SEED = 3_000_000_000
# Lower seeds keep the queries that tests name by their numbers.
FIRST_SHORTCUT_SEED = 3_000_001_000

BLOCKS = [*range(990, 1006), *range(1006, 1990, 41), *range(1995, 2010)]
CONTRACTS, EVENTS, WALLETS, PRICED, MINUTES = 40, 6, 300, 30, 24_000
FIRST_TIME = datetime(2024, 2, 20)
SECONDS_IN_BLOCK = 600
# Enough for a file of each bundle to get a filter.
PADDING_IN_BUNDLE = 1_200_000

TIES = [
    "x.transaction_hash = t.transaction_hash",
    "x.block_number = t.block_number AND x.transaction_hash = t.transaction_hash",
    "t.transaction_index = x.transaction_index AND t.block_number = x.block_number",
]
KEYS = ["block_number", "transaction_hash", "transaction_index", "position"]
WINDOWS = ["row_number()", "lag(x.party)", "sum(x.amount)", "lead(x.amount, 2)", "count(*)"]
TOTALS = ["sum(x.amount)", "count(*)", "count(DISTINCT x.party)", "max(x.amount)", "min(x.amount)"]


def is_hex(seed: int) -> bool:
    return seed % 3 == 0


def address(kind: str, number: int) -> bytes:
    return Random(f"{kind} {number}").randbytes(32 if kind == "event" else 20)


def make(seed: int) -> dict[str, pa.Table]:
    rng = Random(f"chain {seed}")
    nulls = rng.choice([0.0, 0.0, 0.05])
    starts = [rng.randrange(-10, len(BLOCKS)) for _ in range(CONTRACTS)]
    lives = [range(len(BLOCKS))] * 3 + [range(it, it + rng.randint(1, 20)) for it in starts[3:]]

    def maybe(value: Any) -> Any:
        return None if rng.random() < nulls else value

    def wallet() -> Any:
        return maybe(address("wallet", min(rng.randrange(WALLETS), rng.randrange(WALLETS))))

    rows: dict[str, list[dict[str, Any]]] = {"blocks": [], "txs": [], "logs": []}
    for place, block in enumerate(BLOCKS):
        time = FIRST_TIME + timedelta(seconds=SECONDS_IN_BLOCK * block + rng.randrange(60))
        rows["blocks"].append({"block_number": block, "time": time, "miner": wallet()})
        alive = [address("contract", at) for at, life in enumerate(lives) if place in life]
        logged = 0
        for index in range(rng.choice([0, 3, 10, 25]) if 990 < block < 2009 else 10):
            keys: dict[str, Any] = {"block_number": block, "transaction_index": index}
            keys["transaction_hash"] = rng.randbytes(32)
            called = {"from_address": wallet(), "to_address": maybe(rng.choice(alive))}
            gas = {"gas": maybe(rng.randrange(50)), "ok": maybe(rng.random() < 0.9)}
            # A few logs have no transaction, and in some seeds a few have two.
            copies = rng.choices([0, 1, 2], [1, 40, seed % 4 == 1])[0] if index else 1
            rows["txs"] += [
                keys | called | gas | {"id": len(rows["txs"]) + it} for it in range(copies)
            ]
            for _ in range(rng.choice([0, 1, 1, 2, 3, 9]) if index else 1):
                event = address("event", min(rng.randrange(EVENTS), rng.randrange(EVENTS)))
                log = {"address": rng.choice(alive), "topic0": maybe(event), "party": wallet()}
                value = {"value": maybe(rng.randrange(-5, 1000)), "log_index": logged}
                rows["logs"].append(keys | log | value)
                logged += 1
    for name in ["txs", "logs"]:
        for bundle in range(3):
            own = [it for it in rows[name] if it["block_number"] // 1000 == bundle]
            for row in own:
                row["padding"] = rng.randbytes(PADDING_IN_BUNDLE // len(own))
        if seed % 5 == 2:
            rng.shuffle(rows[name])

    contracts = [address("contract", it) for it in range(CONTRACTS)]
    rows["tokens"] = [
        {"token": it, "symbol": maybe(f"T{at}"), "decimals": maybe(rng.choice([0, 1, 2]))}
        for at, it in enumerate(contracts)
        if rng.random() < 0.8
    ]
    rows["pairs"] = [
        {"pair": it, "factory": rng.randrange(8), "fee": at}
        for at, it in enumerate(contracts[2:] * 2)
    ]
    tables = {name: pa.Table.from_pylist(each) for name, each in rows.items()}
    tables["prices"] = prices(seed, contracts[:PRICED])
    return {name: in_hex(it) if is_hex(seed) else it for name, it in tables.items()}


def prices(seed: int, tokens: list[bytes]) -> pa.Table:
    """With gaps, and in eighths."""
    rng = np.random.default_rng(seed)
    places = np.flatnonzero(rng.random(MINUTES * len(tokens)) < 0.9)
    minutes = np.datetime64(FIRST_TIME, "us") + places // len(tokens) * np.timedelta64(1, "m")
    token = pa.array(tokens).take(places % len(tokens))
    return pa.table(
        {"minute": minutes, "token": token, "price": rng.integers(0, 800, len(places)) / 8}
    )


def in_hex(table: pa.Table) -> pa.Table:
    for at, field in enumerate(table.schema):
        if field.type == pa.binary() and field.name != "padding":
            coded = table[at].combine_chunks().dictionary_encode()
            texts = pa.array(f"0x{it.hex()}" for it in coded.dictionary.to_pylist())
            table = table.set_column(at, field.name, texts.take(coded.indices))
    return table


@dataclass(frozen=True)
class Model:
    """Its rows have the keys, `contract`, `party` and `amount`, and then the `added` columns."""

    sql: Sql
    added: tuple[str, ...] = ()


class Chains:
    def __init__(self, rng: Random, seed: int) -> None:
        self.rng, self.is_hex = rng, is_hex(seed)
        self.tries_shortcuts = seed >= FIRST_SHORTCUT_SEED

    def whole(self) -> Relation:
        model = Model(self.scan())
        if self.rng.random() < 0.25:
            arms = model.sql, self.scan()
            model = Model(sql("{} UNION ALL {}", *arms).or_just(*arms))
        steps = [self.transaction] * 3 + [self.block, self.price, self.price, self.token, self.pair]
        steps += [self.window, self.group, self.sibling, self.narrowed]
        steps += [self.alike, self.alike, self.unused] * self.tries_shortcuts
        for _ in range(self.rng.randint(0, 4)):
            model = self.rng.choice(steps)(model)
        return Relation(model.sql, [Column("block_number", Type.INT)], None)

    def constant(self, kind: str, count: int) -> Sql:
        """Now and then one that no row has."""
        digits = address(kind, self.rng.randrange(count + 1)).hex()
        return (
            sql(f"'0x{digits}'") if self.is_hex else sql(f"0x{digits}", duck=f"unhex('{digits}')")
        )

    def among(self, column: str, kind: str, count: int) -> Sql:
        some = [self.constant(kind, count) for _ in range(self.rng.choice([1, 1, 2, 5]))]
        forms = ["{0} IN ({1})"] * 5 + ["{0} NOT IN ({1})", "({0} IN ({1}) OR {0} IS NULL)"]
        forms += ["{0} = {1}", "{1} = {0}", "{0} IS NOT DISTINCT FROM {1}"] * (len(some) == 1)
        return sql(self.rng.choice(forms), sql(column), listed(some))

    def scan(self) -> Sql:
        if self.rng.random() < 0.2:
            columns = "id AS position, to_address AS contract, from_address AS party, gas AS amount"
            table, tests = "txs", [self.among("to_address", "contract", CONTRACTS), sql("ok")]
        else:
            columns = "log_index AS position, address AS contract, party, value AS amount"
            table, tests = "logs", [self.among("address", "contract", CONTRACTS)] * 3
            tests += [self.among("topic0", "event", EVENTS), self.among("party", "wallet", 20)]
        tests = self.rng.sample(tests, self.rng.choice([1, 1, 2]))
        test = listed(
            (sql("({})", it) for it in tests), self.rng.choice([" AND ", " AND ", " OR "])
        )
        where = sql(" WHERE {}", test).optional() if self.rng.random() < 0.9 else sql("")
        return sql(f"SELECT {', '.join(KEYS[:3])}, {columns} FROM {table}{{}}", where)

    def then(self, model: Model, items: list[str], rest: Sql) -> Model:
        names = tuple(f"c{len(model.added) + at}" for at in range(len(items)))
        more = "".join(f", {item} AS {name}" for item, name in zip(items, names, strict=True))
        text = sql(f"SELECT x.*{more} FROM ({{}}) x {{}}", model.sql, rest).or_just(model.sql)
        return Model(text, model.added + names)

    def some(self, items: list[str]) -> list[str]:
        return self.rng.sample(items, self.rng.randint(1, min(3, len(items))))

    def kind(self) -> str:
        return self.rng.choice(["JOIN", "JOIN", "LEFT JOIN"])

    def transaction(self, model: Model) -> Model:
        tests = [sql("t.ok"), sql("t.from_address <> x.party"), sql("t.gas < x.amount")]
        tests += [self.among("t.to_address", "contract", CONTRACTS), *[sql("")] * 6]
        on = listed([sql(self.rng.choice(TIES)), self.rng.choice(tests)], " AND ")
        if self.rng.random() < 0.2:
            form = f"WHERE {self.rng.choice(['', 'NOT '])}EXISTS (SELECT 1 FROM txs t WHERE {{}})"
            return self.then(model, [], sql(form, on))
        items = [
            "t.from_address",
            "t.to_address",
            "t.gas",
            "t.gas + x.amount",
            "t.transaction_hash",
        ]
        return self.then(model, self.some(items), sql(f"{self.kind()} txs t ON {{}}", on))

    def sibling(self, model: Model) -> Model:
        """A join to the same rows, or to others of their transactions."""
        tie = self.rng.choice(TIES) + self.rng.choice(["", " AND t.contract = x.contract"])
        other = self.rng.choice([model.sql, self.scan()])
        join = sql(f"{self.kind()} ({{}}) t ON {tie} AND t.position = x.position + 1", other)
        return self.then(model, self.some(["t.party", "t.amount", "t.contract"]), join)

    def alike(self, model: Model) -> Model:
        """Joins whose keys differ only in a condition, which must not share their tables."""
        for _ in range(self.rng.randint(1, 2)):
            key = self.rng.choice(["(# > {})", "(# > {})", "(# % 7 + {})"])
            key = key.format(self.rng.randrange(900))
            on = f"{key.replace('#', 't.value')} = {key.replace('#', 'x.amount')}"
            tie = "t.block_number = x.block_number AND t.log_index = x.position + 1"
            model = self.then(model, ["t.value"], sql(f"{self.kind()} logs t ON {tie} AND {on}"))
        return model

    def unused(self, model: Model) -> Model:
        """A join that gives no column, but repeats the rows whose key repeats."""
        side = self.rng.choice(["tokens k ON k.token", "pairs p ON p.pair"])
        return self.then(model, [], sql(f"LEFT JOIN {side} = x.contract"))

    def block(self, model: Model) -> Model:
        items = ["b.time", "b.miner", "date_trunc('hour', b.time)", "b.time::DATE"]
        join = f"{self.kind()} blocks b ON b.block_number = x.block_number"
        return self.then(model, self.some(items), sql(join))

    def price(self, model: Model) -> Model:
        timed = "JOIN blocks b ON b.block_number = x.block_number "
        token = self.rng.choice(
            [sql("x.contract"), sql("x.contract"), self.constant("contract", 3)]
        )
        on = f"p.minute = date_trunc('{self.rng.choice(['minute', 'minute', 'hour'])}', b.time)"
        join = sql(f"{timed}{self.kind()} prices p ON p.token = {{}} AND {on}", token)
        if self.rng.random() < 0.25:
            nearest = f"b.time {self.rng.choice(['>=', '>=', '>', '<='])} p.minute"
            ours = f"{timed}ASOF JOIN prices p MATCH_CONDITION ({nearest}) ON p.token = x.contract"
            join = sql(
                ours, duck=f"{timed}ASOF LEFT JOIN prices p ON p.token = x.contract AND {nearest}"
            )
        return self.then(model, self.some(["p.price", "p.price * x.amount", "p.minute"]), join)

    def token(self, model: Model) -> Model:
        items = ["k.symbol", "k.decimals", "x.amount * power(10.0::DOUBLE, k.decimals)"]
        return self.then(
            model, self.some(items), sql(f"{self.kind()} tokens k ON k.token = x.contract")
        )

    def pair(self, model: Model) -> Model:
        factory = f"p.factory = {self.rng.randrange(9)}"
        if self.rng.random() < 0.3:
            among = f"x.contract {self.rng.choice(['IN', 'IN', 'NOT IN'])}"
            return self.then(
                model, [], sql(f"WHERE {among} (SELECT pair FROM pairs p WHERE {factory})")
            )
        join = f"{self.kind()} pairs p ON p.pair = x.contract {self.rng.choice(['AND', 'WHERE'])}"
        return self.then(model, ["p.fee"], sql(f"{join} {factory}"))

    def partition(self) -> list[str]:
        tied = [KEYS[:1], KEYS[:2], KEYS[1:2], [KEYS[0], KEYS[2]]]
        return self.rng.choice(tied) + self.rng.choice([[], [], ["contract"], ["party"]])

    def window(self, model: Model) -> Model:
        """Rows that tie are equal."""
        order = ["position", "amount", "party", "contract", *KEYS[:3], *model.added]
        if self.rng.random() < 0.5:
            order.insert(0, self.rng.choice(["position DESC", "amount", "amount DESC", "party"]))
        over = f"PARTITION BY {', '.join(self.partition())} ORDER BY"
        items = [f"{it} OVER ({over} {', '.join(order)})" for it in self.some(WINDOWS)]
        if self.rng.random() < 0.3:
            by = self.rng.choice(["amount DESC", "position", "transaction_index DESC", "amount"])
            items = [
                f"{it} OVER ({over} {by})"
                for it in self.some(["rank()", "sum(amount)", "dense_rank()"])
            ]
        return self.then(model, items, sql(""))

    def group(self, model: Model) -> Model:
        keys = self.partition()
        kept = [it if it in keys else f"min({it}) AS {it}" for it in [*KEYS, "contract", "party"]]
        if KEYS[0] not in keys:
            keys, kept[0] = [KEYS[0], *keys], KEYS[0]
        total = f"({self.rng.choice(TOTALS)})::BIGINT AS amount"
        form = f"SELECT {', '.join(kept)}, {total} FROM ({{}}) x GROUP BY {', '.join(keys)}"
        return Model(sql(form, model.sql).or_just(model.sql))

    def narrowed(self, model: Model) -> Model:
        tests = [self.among("x.contract", "contract", CONTRACTS), sql("x.amount > 20")]
        tests += [sql(f"x.{it} IS {no}NULL") for it in model.added[-1:] for no in ["", "NOT "]]
        return self.then(model, [], sql("WHERE {}", self.rng.choice(tests)))


def write(seed: int, tables: dict[str, pa.Table], folder: Path) -> None:
    """Each table goes in a folder of its name. In odd seeds, each bundle has a file."""
    rng = Random(f"files {seed}")
    for name, table in tables.items():
        (folder / name).mkdir(parents=True)
        parts, rows = [table], rng.choice([7_000, 100_000] if name == "prices" else [60, 300, 5000])
        if "block_number" in table.column_names and seed % 2:
            bundles = table["block_number"].to_numpy() // 1000
            parts = [table.filter(bundles == it) for it in range(3)]
        for at, part in enumerate(parts):
            pq.write_table(part, folder / name / f"part-{at}.parquet", row_group_size=rows)
