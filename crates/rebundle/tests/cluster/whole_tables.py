"""`make` writes the tables, and `compare` checks each exported answer against DuckDB's."""

import json
import re
import sys
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

TIME = "TIMESTAMPTZ '2024-01-01 00:00:00+00'"
TABLES = {
    # Four bundles. Tokens 50 and up are unlisted, and some moves have none.
    "moves": f"""SELECT i // 2 AS block_number, i AS id, {TIME} + to_seconds(i * 30) AS time,
        CASE WHEN i % 97 > 0 THEN unhex(md5((hash(i) % 60)::VARCHAR)) END AS token,
        (hash(i, 1) % 400)::BIGINT AS pool, (hash(i, 2) % 100)::DOUBLE - 50 AS amount
        FROM range(8000) t(i)""",
    "blocks": f"SELECT i AS block_number, {TIME} + to_minutes(i) AS time FROM range(4000) t(i)",
    # In no order of their own, so many are created after their first move.
    "pools": """SELECT (hash(i) % 4000)::BIGINT AS block_number, i AS pool,
        unhex(md5((i % 55)::VARCHAR)) AS token FROM range(300) t(i)""",
    "tokens": """SELECT unhex(md5(i::VARCHAR)) AS token, 'a token that is called ' || i AS symbol,
        i % 19 AS decimals, -((i % 5)::DOUBLE) AS least, [i, i + 1] AS list FROM range(50) t(i)""",
    # A token has up to three, and one has thousands.
    "labels": """SELECT CASE WHEN i < 2999 THEN unhex(md5((if(i < 70, i % 30, 7))::VARCHAR)) END AS token,
        i AS label, ['spam', 'fund', 'bridge'][i % 3 + 1] AS category FROM range(3000) t(i)""",
    "eras": "SELECT i * 700 AS first, i * 700 + 900 AS last, i AS era FROM range(5) t(i)",
    # Token 3 has only old prices, token 4 only late ones, and token 5 a long hole.
    "prices": f"""SELECT unhex(md5(k::VARCHAR)) AS token, {TIME} + to_minutes(m) AS minute,
        (hash(k, m) % 1000)::DOUBLE AS price FROM range(-2000, 6000) a(m), range(8) b(k)
        WHERE hash(m, k) % 10 > 0 AND NOT (k = 3 AND m > -1500) AND NOT (k = 4 AND m < 3000)
        AND NOT (k = 5 AND m BETWEEN 200 AND 3500) ORDER BY m""",
    # The same rows in two orders, with many ties.
    "quotes": f"""SELECT unhex(md5((i % 9)::VARCHAR)) AS token, {TIME} + to_hours(i % 5) AS minute,
        i AS venue, 1 / (i + 1) AS price FROM range(3000) t(i)""",
    "shuffled": "FROM quotes ORDER BY hash(venue)",
}
# Each has many periods in a small slot. Some prices come twice, and some have no minute.
LONG = f"""FROM prices UNION ALL FROM prices WHERE price < 30 UNION ALL
    SELECT unhex(md5(k::VARCHAR)), if(hash(m, k) % 99 > 0, {TIME} + to_minutes(m), NULL), m * k
    FROM range(-2000, 6000) a(m), range(20, 45) b(k)"""
LARGE = {
    "long_prices": f"FROM ({LONG}) ORDER BY minute",
    "unsorted_prices": f"FROM ({LONG}) ORDER BY token",
    "unbounded_prices": f"FROM ({LONG}) ORDER BY minute",
    # Some times are placeholders, which nanoseconds cannot hold.
    "endless_prices": f"""SELECT * REPLACE (if(price = 4000, '9999-12-31', minute) AS minute)
        FROM (FROM ({LONG}) t(token, minute, price) ORDER BY minute)""",
    # Too many keys for an opening.
    "holdings": """SELECT (i * 7 % 150001)::BIGINT AS holder, (i // 100)::UBIGINT AS height,
        'held ' || i AS label FROM range(400000) t(i)""",
}
# The same prices, after those of a token that nothing moves.
MANY = f"""SELECT ''::BLOB AS token, {TIME} - to_seconds(20000000 - i) AS minute, 0::DOUBLE AS price
    FROM range(10000000) t(i) UNION ALL FROM prices"""

db = duckdb.connect(config={"threads": 2, "autoinstall_known_extensions": False})
for name, sql in TABLES.items():
    db.execute(f"CREATE TABLE {name} AS {sql}")
for name, sql in LARGE.items():
    db.execute(f"CREATE VIEW {name} AS {sql}")

if sys.argv[1] == "make":
    for name in sys.argv[2:]:
        sql = MANY if name == "many_prices" else f"FROM {name}"
        db.execute(f"COPY ({sql}) TO '{name}.parquet' (COMPRESSION zstd, PARQUET_VERSION v2)")
        if name == "unbounded_prices":
            file = f"{name}.parquet"
            pq.write_table(pq.read_table(file), file, write_statistics=False)
else:
    for at, sql in enumerate(json.loads(Path("queries.json").read_text())):
        made = f"FROM 'out{at}/*.parquet'" if any(Path(f"out{at}").glob("*.parquet")) else None
        rows = db.sql(f"SELECT COLUMNS(*)::VARCHAR {made}").fetchall() if made else []
        sql = re.sub(r"join (.*) match_condition \((.*)\) on", r"left join \1 on \2 and", sql)
        sql = sql.replace("many_", "")
        wanted = db.sql(f"SELECT COLUMNS(*)::VARCHAR FROM ({sql})").fetchall()
        assert sorted(rows, key=str) == sorted(wanted, key=str), (sql, len(rows), len(wanted))
        assert wanted or "nothing" in sql, sql
