"""The queries of `bench/run totals`, and their tables."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

BUNDLE_ROWS = 50_000
BLOCK_ROWS = BUNDLE_ROWS // 1000
BUNDLE_MINUTES = 200
START_MINUTE = 28_333_333
LOOKUPS = ("tokens", "prices")

DECODER = """SELECT block_number, log_index, transaction_hash, address AS token, e.from AS sender,
    e.to AS recipient, e.value AS amount FROM (SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data) AS e FROM logs) WHERE e IS NOT NULL"""
TRANSFER = "unhex('ddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef')"
AS_OF = "ASOF JOIN prices p MATCH_CONDITION (t.block_time >= p.minute) ON"
IN_DUCKDB = {
    DECODER: f"""SELECT block_number, log_index, transaction_hash, address AS token,
        topic1[13:] AS sender, topic2[13:] AS recipient, data AS amount FROM logs
        WHERE topic0 = {TRANSFER} AND topic3 IS NULL AND octet_length(data) = 32""",
    AS_OF: "ASOF LEFT JOIN prices p ON t.block_time >= p.minute AND",
}
KINDS = {
    "decoders": {
        "decoder": DECODER,
        "decoder_tokens": f"""SELECT t.*, symbol, decimals FROM ({DECODER}) t
            LEFT JOIN tokens k ON k.address = t.token""",
    },
    "joins": {
        "tokens": """SELECT block_number, log_index, symbol, decimals, amount
            FROM transfers t JOIN tokens k ON k.address = t.token""",
        "pools": """SELECT t.block_number, log_index, fee, t.block_number - p.block_number AS age
            FROM transfers t JOIN pools p ON p.pool = t.holder""",
        "minute_price": """SELECT block_number, log_index, amount * price AS dollars FROM transfers t
            LEFT JOIN prices p ON p.token = t.token AND p.minute = date_trunc('minute', block_time)""",
        "last_price": f"""SELECT block_number, log_index, amount * price AS dollars
            FROM transfers t {AS_OF} t.token = p.token""",
    },
    "dialect": {
        "unnest": """SELECT block_number, log_index, account, if(account = token, amount, -amount) AS x
            FROM transfers CROSS JOIN unnest(ARRAY[token, holder]) AS u(account)""",
        "max_by": """SELECT block_number, token, max_by(amount, log_index) AS closing,
            count_if(amount > 1000000)::BIGINT AS large,
            date_diff('day', TIMESTAMP '2020-01-01', max(block_time)) AS day
            FROM transfers GROUP BY 1, 2""",
    },
    "groups": {
        "daily": """SELECT block_time::DATE AS day, token, count(*) AS n,
            sum(amount)::BIGINT AS volume FROM transfers GROUP BY 1, 2""",
        "distinct": """SELECT block_time::DATE AS day, token, count(*) AS n,
            count(DISTINCT holder) AS holders FROM transfers GROUP BY 1, 2""",
        "many_keys": """SELECT token, holder, count(*) AS n, sum(amount)::BIGINT AS total
            FROM transfers GROUP BY 1, 2""",
        "first_seen": """SELECT block_number, holder, token FROM transfers
            QUALIFY row_number() OVER (PARTITION BY holder ORDER BY block_number, log_index) = 1""",
    },
    "windows": {
        "balances": """SELECT block_number, token, holder, (sum(amount) OVER (PARTITION BY token,
            holder ORDER BY block_number, log_index))::BIGINT AS balance FROM transfers""",
        "lag": """SELECT block_number, log_index, amount - lag(amount) OVER (PARTITION BY token
            ORDER BY block_number, log_index) AS change FROM transfers""",
        "one_key": """SELECT block_number, log_index,
            (sum(amount) OVER (ORDER BY block_number, log_index))::BIGINT AS total FROM transfers""",
    },
}
QUERIES = {name: query for kind in KINDS.values() for name, query in kind.items()}


def for_duckdb(query: str) -> str:
    for ours, theirs in IN_DUCKDB.items():
        query = query.replace(ours, theirs)
    return query


def generate(folder: Path, table: str, bundles: int, priced: int, seed: int) -> None:
    """Tokens and holders are log-uniform, so a few are hot and most are rare."""

    def address(number: str) -> str:
        return f"unhex(sha1(({number})::BIGINT::VARCHAR))"

    def drawn(name: str, count: int) -> str:
        return address(f"floor({count} ** (hash(i, {seed}, '{name}') / 2.0 ** 64))")

    place = f"i // {BLOCK_ROWS} AS block_number, i % {BLOCK_ROWS} AS log_index"
    amount, holders = f"(hash(i, {seed}) % 1000000000)::BIGINT", bundles * BUNDLE_ROWS
    zeros, rows = "unhex(repeat('00', 12))", "FROM range($start, $end) t(i)"
    tables = {
        "transfers": f"""SELECT {place},
            make_timestamp(({START_MINUTE} * 60 + 20 + block_number * 12) * 1000000) AS block_time,
            {drawn("token", 3000)} AS token, {drawn("holder", holders)} AS holder,
            {amount} AS amount {rows}""",
        "logs": f"""SELECT {place}, unhex(sha256((i // 2)::VARCHAR)) AS transaction_hash,
            {drawn("token", 200_000)} AS address, {TRANSFER} AS topic0,
            {zeros} || {drawn("sender", holders)} AS topic1,
            {zeros} || {drawn("holder", holders)} AS topic2, NULL::BLOB AS topic3,
            unhex(lpad(hex({amount}), 64, '0')) AS data {rows}""",
        "pools": f"""SELECT i * 20 AS block_number, {address("i * 7")} AS pool,
            {amount} % 100 AS fee {rows}""",
        "tokens": f"""SELECT {address("i")} AS address, 'TK' || i AS symbol,
            {amount} % 19 AS decimals {rows}""",
        "prices": f"""SELECT {address(f"i % {priced} * 3")} AS token,
            make_timestamp(({START_MINUTE} + i // {priced}) * 60000000) AS minute,
            {amount} / 1e6 AS price {rows} WHERE hash(i, {seed}, 'hole') % 20 > 0""",
    }
    sizes = {"pools": 50, "tokens": 100_000, "prices": BUNDLE_MINUTES * priced}
    size = sizes.get(table, BUNDLE_ROWS)

    def write(file: int) -> None:
        with duckdb.connect(config={"threads": 1}) as duck:
            copy = f"COPY ({tables[table]}) TO '{folder}/{file * size}.parquet' (COMPRESSION zstd)"
            duck.execute(copy, {"start": file * size, "end": (file + 1) * size})

    folder.mkdir(parents=True)
    with ThreadPoolExecutor(8) as writers:
        list(writers.map(write, range(1 if table == "tokens" else bundles)))
