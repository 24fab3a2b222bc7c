"""Random functions of `logs`, each with a query that gives its answer for one bundle in DuckDB.

`$RUN` stands for the run's ID. No answer depends on the order of the input.
"""

import re
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import NamedTuple

from events import APPROVAL, EVENTS, SYNC, TRANSFER
from logs import ADDRESSES, AMOUNTS, KINDS, MEMOS, TOPICS


class Question(NamedTuple):
    text: str
    check: str
    extension: str = "sql"


# Each list ends with constants that no row has, some too wide for the column. Bytes of a wrong
# width are refused.
CONSTANTS = {
    "address": [f"0x{address.hex()}" for address in [*ADDRESSES, bytes(20), bytes(19) + b"\1"]],
    "topic0": [f"0x{topic}" for topic in [TRANSFER, APPROVAL, SYNC, TRANSFER[:8].ljust(64, "0")]],
    "memo": [f"'{memo}'" for memo in [*MEMOS, "twelve"]],
    "kind": [str(kind) for kind in [*KINDS, 255, 2**32 + 1]],
    "amount": [str(amount) for amount in [*AMOUNTS, 1]],
    "extra": ["0", "4", "5"],
    "log_index": ["0", "2", "999", "32768", "-1", "65536"],
    "block_number": ["0", "999", "1000", "2500", "2999", "10500", "-1"],
}
KEYS = ["address", "topic0", "memo", "kind", "extra", "flag", "amount", "price"]
VALUES = [*KEYS, "topic1", "topic3", "data", "hex_data"]
# Untyped words have no order, so their place in `min` and `max` goes to a column that has one.
ORDERED = {"topic1": "address", "topic3": "topic0", "data": "hex_data"}
LABELS = "'$RUN' AS run, edition AS input"
UNIQUE = "block_number, log_index"


def comparison(rng: Random) -> str:
    column = rng.choice(list(CONSTANTS))
    one, several = rng.choice(CONSTANTS[column]), ", ".join(rng.choices(CONSTANTS[column], k=4))
    likely = [f"= {one}", f"IN ({several})"] * 4
    others = [f"{operator} {one}" for operator in ["<>", "<", ">=", "IS DISTINCT FROM"]]
    others += [f"NOT IN ({several})", f"IN ({one}, NULL)", "IS NULL", "IS NOT NULL"]
    return f"({column} {rng.choice(likely + others)})"


def condition(rng: Random) -> str:
    a, b, c = (comparison(rng) for _ in range(3))
    shapes = [a, a, a, f"{a} AND {b}", f"({a} OR {b})", f"({a} OR {b}) AND {c}", f"NOT {a}"]
    return rng.choice([*shapes, f"({a} AND {b} OR {c})", f"{a} IS NOT TRUE"])


def source(rng: Random, filtered: float = 0.5) -> str:
    """`logs`, perhaps filtered, and perhaps slow enough for a hot bundle to be split."""
    terms = [condition(rng)] if rng.random() < filtered else []
    if rng.random() < 0.3:
        terms.append("md5(repeat(cast(log_index AS varchar), 2000)) <> 'never'")
    return f"(SELECT * FROM logs WHERE {' AND '.join(terms) or 'true'})"


def some(rng: Random, items: list[str], least: int, most: int) -> list[str]:
    return rng.sample(items, rng.randint(least, most))


def named(expressions: list[str]) -> str:
    return ", ".join(f"{expression} AS c{at}" for at, expression in enumerate(expressions))


def ordering(rng: Random) -> list[str]:
    ways = ["ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"]
    return [f"{key} {rng.choice(ways)}" for key in some(rng, KEYS, 0, 2)]


def sql(text: str) -> Question:
    check = re.sub(r"\b0x([0-9a-f]+)", r"unhex('\1')", text)
    check = check.replace(f"'{bytes(19).hex()}'", f"'{bytes(20).hex()}'")
    return Question(text, check.replace(", 2000))", ", 1))"))


def rows(rng: Random) -> Question:
    nested = ["[kind, extra]", "{'memo': memo, 'amounts': [amount]}", "amount::DECIMAL(30, 4)"]
    columns = named(some(rng, VALUES + nested, 1, 6))
    query = f"SELECT {UNIQUE}, {columns}, {LABELS} FROM {source(rng, 0.95)}"
    if rng.random() < 0.2:
        query += f" UNION ALL SELECT {UNIQUE}, {columns}, {LABELS} FROM {source(rng, 1)}"
    return sql(query)


def decoder(rng: Random) -> Question:
    name, event = rng.choice(list(EVENTS.items()))
    prefix = rng.choice(["", "", "hex_"])
    inputs = ", ".join(prefix + column for column in [*TOPICS, "data"])
    call = f"decode_event('{event.signature()}', {inputs})"
    fields = [f"e.{field}" for field in event.indexed | event.plain]
    columns = named(some(rng, [*fields, "uint256_to_text(e.wad)"], 1, 3) + some(rng, VALUES, 0, 2))
    fits, other = "e IS NOT NULL", comparison(rng)
    keeps = [fits, fits, f"{fits} AND {other}", f"{fits} OR {other}", "e.wad IS NOT NULL"]
    keep = rng.choice([*keeps, "e IS NULL", other])
    inner = f"SELECT *, {call} AS e FROM {source(rng, 0.2)}"
    text, check, _ = sql(f"SELECT {UNIQUE}, {columns}, {LABELS} FROM ({inner}) WHERE {keep}")
    return Question(text, check.replace(call, name).replace("uint256_to_text(e.wad)", "e.digits"))


def window(rng: Random) -> Question:
    keys = some(rng, ["block_number"], 0, 1) + some(rng, KEYS, 0, 2)

    def function() -> str:
        partition = keys if rng.random() < 0.8 else keys[:1]
        by = f"PARTITION BY {', '.join(partition)}" if partition else ""
        order = ordering(rng)
        tied = f"{by} ORDER BY {', '.join(order or ['block_number'])}"
        strict = f"{by} ORDER BY {', '.join([*order, UNIQUE])}"
        start = "BETWEEN UNBOUNDED PRECEDING AND"
        frames = ["", f"ROWS {start} CURRENT ROW", f"ROWS {start} UNBOUNDED FOLLOWING"]
        frame = rng.choice([*frames, "ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING"])
        value, step = rng.choice(VALUES), rng.choice([0, 1, 1, 2, 9000])
        shift, edge = rng.choice(["lag", "lead"]), rng.choice(["first_value", "last_value"])
        total = rng.choice(
            ["sum(amount)", "sum(kind)", "sum(price)", f"count({value})", "count(*)"]
        )
        ordered = ORDERED.get(value, value)
        whole = rng.choice([f"min({ordered})", f"max({ordered})", "avg(price)"])
        return rng.choice(
            [
                f"row_number() OVER ({strict})",
                f"{rng.choice(['rank', 'dense_rank'])}() OVER ({tied})",
                f"{shift}({value}, {step}) OVER ({strict})",
                f"{shift}(amount, {step}, -7) OVER ({strict})",
                f"{edge}({value}) OVER ({strict} {frame})",
                f"nth_value({value}, {step + 1}) OVER ({strict} {frame})",
                f"{total} OVER ({strict} {frame})",
                f"{total} OVER ({rng.choice([tied, by])})",
                f"{whole} OVER ({rng.choice([tied, by])})",
            ]
        )

    columns = named([function() for _ in range(rng.randint(1, 4))])
    inner = f"SELECT *, {columns} FROM {source(rng)}"
    # A filter above a window must not reach the scan below it.
    keep = comparison(rng) if rng.random() < 0.3 else "true"
    outputs = ", ".join(re.findall(r" AS (c\d)", columns))
    return sql(f"SELECT {UNIQUE}, {outputs}, {LABELS} FROM ({inner}) WHERE {keep}")


def aggregate(rng: Random) -> Question:
    keys = some(rng, ["block_number"], 0, 1) + some(rng, KEYS, 1, 2)
    value = rng.choice(VALUES)
    totals = ["count(*)", "sum(amount)", "avg(price)", f"count(DISTINCT {value})"]
    totals += [f"max({ORDERED.get(value, value)})"]
    totals += [f"count({value})", f"count(*) FILTER (WHERE {comparison(rng)})"]
    columns = named(keys + some(rng, totals, 1, 4))
    inner = f"SELECT min(block_number) AS b, {columns}, min(edition) AS edition FROM {source(rng)}"
    outputs = ", ".join(re.findall(r" AS (c\d)", columns))
    grouped = f"{inner} GROUP BY {', '.join(keys)}"
    return sql(f"SELECT b AS block_number, {outputs}, {LABELS} FROM ({grouped})")


def join(rng: Random) -> Question:
    """Two scans of one table, whose filters must not mix."""
    on = f"b.log_index = a.log_index + 1{rng.choice(['', ' AND b.block_number = a.block_number'])}"
    columns = named([f"{rng.choice('ab')}.{value}" for value in some(rng, VALUES, 1, 4)])
    sides = f"{source(rng)} a {rng.choice(['JOIN', 'LEFT JOIN'])} {source(rng, 1)} b"
    labels = "'$RUN' AS run, a.edition AS input"
    return sql(f"SELECT a.block_number, b.log_index, {columns}, {labels} FROM {sides} ON {on}")


def sort(rng: Random) -> Question:
    """`place` must ascend within each file."""
    by_block = rng.random() < 0.5
    order = ", ".join([*ordering(rng), "log_index"])
    place = f"row_number() OVER (ORDER BY {order})"
    if by_block:
        within = f"row_number() OVER (PARTITION BY block_number ORDER BY {order})"
        place = f"block_number * 100000 + ({within})::BIGINT"
        order = f"block_number, {order}"
    limit = rng.choice(["", "", "LIMIT 10", "LIMIT 9000 OFFSET 5"])
    columns = f"{UNIQUE}, {place} AS place, {named(some(rng, VALUES, 1, 3))}, {LABELS}"
    return sql(f"SELECT {columns} FROM {source(rng)} ORDER BY {order} {limit}")


def python(rng: Random) -> Question:
    columns = ["block_number", "log_index", *some(rng, VALUES, 1, 5)]
    entry, held = rng.choice(["transform", "transform_bundle"]), rng.choice([0, 1, 3])
    text = Path(__file__).with_name("echo.py").read_text()
    text += f"COLUMNS = {[*columns, 'edition']}\n{entry} = Echo('$RUN', COLUMNS, {held}).{entry}\n"
    text += "" if held == 1 else "BATCH_ROWS = 16384\nSTATEFUL = False\n"
    return Question(text, f"SELECT {', '.join(columns)} FROM logs", "py")


ROW_WISE: list[Callable[[Random], Question]] = [rows, decoder]
ALL = [*ROW_WISE, window, window, window, aggregate, join, sort, python]
