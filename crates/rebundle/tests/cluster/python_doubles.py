"""Takes each number from DuckDB in each way that makes doubles, and lists the wrong outcomes."""

import re
from collections.abc import Callable, Iterator
from typing import Any

import duckdb
import pandas as pd
import pyarrow as pa

REFUSED = "would round to a double"
NUMBERS = {
    "1.123456789012345678::DECIMAL(38, 18)": REFUSED,
    "0.999999999999999999::DECIMAL(38, 18)": REFUSED,
    "9007199254740993::DECIMAL(16, 0)": REFUSED,
    "'100000000000000000000000'::DECIMAL(38, 0)": REFUSED,
    "(SELECT sum(it) FROM (VALUES (9007199254740992), (1)) AS t(it))": REFUSED,
    "[[1.5], [NULL, 1.000000000000000001]]::DECIMAL(38, 18)[][]": REFUSED,
    "[-9007199254740993]::HUGEINT[1]": REFUSED,
    "123.456::DECIMAL(38, 23)": "123.456",
    "-0.000000000000000001::DECIMAL(38, 18)": "-1e-18",
    "1234567890.123456::DECIMAL(18, 6)": "1234567890.123456",
    "-1100000000000000000::HUGEINT": "-1.1e+18",
    "[1.5, 0.1]::DECIMAL(38, 18)[]": "[1.5, 0.1]",
    "0.999999999999999999::DOUBLE": "1.0",
    "{'a': 0.999999999999999999}": "{'a': Decimal('0.999999999999999999')}",
}
# More than one chunk, with the number in the last row.
ROWS = 2050
db = duckdb.connect(config={"threads": 1})


def in_chunks(result: Any) -> pd.DataFrame:
    chunks = []
    while len(chunk := result.fetch_df_chunk()):
        chunks.append(chunk)
    return pd.concat(chunks, ignore_index=True)


def in_module(query: str) -> pd.DataFrame:
    duckdb.execute(query)
    return duckdb.fetchdf()


WAYS: dict[str, Callable[[str], Any]] = {
    "df": lambda query: db.sql(query).df(),
    "to_df": lambda query: db.sql(query).to_df(),
    "fetchdf": lambda query: db.sql(query).fetchdf(),
    "fetchnumpy": lambda query: db.sql(query).fetchnumpy(),
    "connection's df": lambda query: db.execute(query).df(),
    "connection's fetch_df": lambda query: db.execute(query).fetch_df(),
    "cursor's fetchnumpy": lambda query: db.cursor().execute(query).fetchnumpy(),
    "connection's chunks": lambda query: in_chunks(db.execute(query)),
    "module's fetchdf": in_module,
}
if hasattr(duckdb.DuckDBPyRelation, "fetch_df_chunk"):
    WAYS["chunks"] = lambda query: in_chunks(db.sql(query))
READ_SQL: dict[str, Callable[[str], Any]] = {
    "read_sql": lambda query: pd.read_sql(query, db),
    "read_sql_query in chunks": lambda query: pd.concat(
        pd.read_sql_query(query, db, chunksize=1000), ignore_index=True
    ),
}


def outcome(way: Callable[[str], Any], number: str) -> str:
    last = f"CASE WHEN range = {ROWS - 1} THEN [{number}] END[1]"
    try:
        column = way(f'SELECT range, {last} AS "it\'s ""x""" FROM range({ROWS})')['it\'s "x"']
    except Exception as error:  # noqa: BLE001
        return REFUSED if REFUSED in str(error) else repr(error)
    if len(column) != ROWS:
        return f"{len(column)} rows"
    value = column[ROWS - 1]
    return str(value.tolist() if hasattr(value, "tolist") else value)


def wrong_outcomes() -> Iterator[str]:
    for number, expected in NUMBERS.items():
        for name, way in WAYS.items():
            if (found := outcome(way, number)) != expected:
                yield f"{number} by {name}: {found}"

    rounded = "0.999999999999999999::DECIMAL(38, 18)"
    if (found := outcome(lambda it: db.sql(it).map(lambda rows: rows).df(), rounded)) != REFUSED:
        yield f"map: {found}"

    for number, expected in NUMBERS.items():
        if not re.match(r"[\[{]", number):
            for name, way in READ_SQL.items():
                if (found := outcome(way, number)) != expected:
                    yield f"{number} by {name}: {found}"
    exact = {"coerce_float": False, "dtype_backend": "pyarrow"}
    for number, kind in [("0.999999999999999999", "DECIMAL(38, 18)"), (2**53 + 1, "BIGINT")]:
        found = outcome(lambda query: pd.read_sql(query, db, **exact), f"{number}::{kind}")
        if found != str(number):
            yield f"{number} by the hint of read_sql: {found}"

    for interval in ("to_seconds({})", "[{{'a': to_seconds(-{})}}]"):
        for seconds in (9_000_000_000, 99_999_999_999):
            query = f"SELECT {interval.format(seconds)} AS lasts, 1::HUGEINT AS total"
            try:
                found = str(db.execute(query).df()["lasts"][0])
            except ValueError as error:
                found = str(error)
            right = str(db.sql(query).df()["lasts"][0])
            if (right if seconds < 10**10 else "over 292 years") not in found:
                yield f"{query}: {found}"

    # The check leaves the other columns, and the order of the rows, as they were.
    others = """SELECT range AS a, 'b'::ENUM('a', 'b') AS a, [range, NULL] AS c, NULL AS d,
        '00000000-0000-0000-0000-000000000001'::UUID AS e, INTERVAL 3 DAY AS f, 'ab'::BLOB AS g,
        TIMESTAMP_NS '2024-01-01 00:00:00.000000001' AS h, DATE '2024-01-01' AS i, (range, 1),
        range::{} AS x FROM range(3) ORDER BY range DESC"""
    for name in ("df", "connection's df"):
        checked, plain = (WAYS[name](others.format(it)) for it in ("HUGEINT", "DOUBLE"))
        if (checked.to_csv(), str(checked.dtypes)) != (plain.to_csv(), str(plain.dtypes)):
            yield f"other columns by {name}: {checked.to_csv()}"


def transform_bundle(numbers: pa.RecordBatchReader) -> pa.Table:
    return pa.table({"block_number": [100], "wrong": [str(list(wrong_outcomes()))]})
