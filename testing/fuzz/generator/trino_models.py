"""Models as dbt projects write them, over the tables of `data`. Each must run, with Trino's rows."""

MODELS = [
    """SELECT 'ethereum' AS blockchain, l.block_number, CAST(date_trunc('month', l.time) AS date)
         AS block_month, l.value / power(10, 2) AS amount, t.address AS "tx_from", CAST(NULL AS double) AS usd
       FROM logs AS l INNER JOIN txs AS t
         ON t.transaction_hash = l.transaction_hash AND t.block_number = l.block_number""",
    """WITH moves AS (
         SELECT block_number, address, value AS amount FROM txs WHERE ok
         UNION ALL SELECT block_number, address, -value FROM logs)
       SELECT address, sum(amount) AS balance, max(block_number) AS last_block FROM moves GROUP BY 1""",
    """SELECT block_number, address, sum(sum(value)) OVER (PARTITION BY address ORDER BY block_number)
         AS balance FROM txs GROUP BY 1, 2""",
    """SELECT block_number, CASE WHEN lower(l.kind) > lower(p.kind) THEN concat(p.kind, '-', l.kind)
         ELSE concat(l.kind, '-', p.kind) END AS pair
       FROM logs l LEFT JOIN (SELECT address, kind FROM pools) p ON p.address = l.address""",
    """SELECT block_number, id FROM (SELECT *, row_number() OVER (PARTITION BY block_number
         ORDER BY value DESC, id) AS place FROM txs) WHERE place = 1""",
    """SELECT block_number, tag, place FROM logs CROSS JOIN UNNEST(tags) WITH ORDINALITY AS t(tag, place)""",
    """SELECT block_number, CAST(gas AS decimal(38, 0)) * fee / 3 AS cost, round(fee, 1) AS rounded,
         TRY(gas / value) AS ratio FROM txs WHERE ok = true OR ok IS NULL""",
    """SELECT date_trunc('day', time) AS day, count(*) AS events, count(DISTINCT address) AS users,
         max_by(id, block_number * 100 + id) AS last_id FROM logs GROUP BY 1""",
    """WITH days AS (SELECT day FROM UNNEST(sequence(DATE '2024-02-28', DATE '2024-03-01', INTERVAL '1' DAY)) t(day))
       SELECT block_number, day FROM blocks JOIN days ON date(time) <= day""",
    """SELECT block_number, json_extract_scalar(json, '$.kind') AS kind,
         CAST(json_extract(json, '$.tags') AS array(bigint)) AS tags
       FROM (SELECT block_number, json_format(CAST(CAST(ROW(kind, tags) AS row(kind varchar, tags array(bigint)))
         AS json)) AS json FROM logs)""",
    """SELECT block_number, from_big_endian_64(substr(transaction_hash, 25, 8)) AS own_block,
         '0x' || lower(to_hex(address)) AS owner FROM txs WHERE substr(address, 1, 1) <> X'ff'""",
    """WITH known(address, symbol) AS (VALUES (X'1111111111111111111111111111111111111111', 'ONE'),
         (X'a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0a0', 'USD'))
       SELECT block_number, coalesce(symbol, '?') AS symbol FROM logs LEFT JOIN known USING (address)""",
    """SELECT block_number, lead(block_number, 1, 0) OVER (PARTITION BY miner ORDER BY block_number) AS next_block,
         date_diff('second', lag(time) OVER (ORDER BY block_number), time) AS waited FROM blocks""",
    """SELECT block_number, element_at(transform_values(map_concat(map(ARRAY['base'], ARRAY[gas]),
         map(ARRAY['tip'], ARRAY[value])), (name, part) -> part * 2), 'tip') AS tip FROM txs""",
    """SELECT block_number, transaction_hash, array_join(array_agg(id ORDER BY id), '_') AS path,
         bool_or(cardinality(tags) > 1) AS is_batch FROM logs WHERE transaction_hash IS NOT NULL GROUP BY 1, 2""",
    """SELECT t.block_number, t.id FROM txs t WHERE NOT EXISTS (SELECT 1 FROM logs l
         WHERE l.block_number = t.block_number AND l.transaction_hash = t.transaction_hash)""",
    """SELECT block_number, coalesce(a.sent, 0) - coalesce(b.got, 0) AS net
       FROM (SELECT block_number, sum(value) AS sent FROM txs GROUP BY 1) a
       FULL OUTER JOIN (SELECT block_number, sum(value) AS got FROM logs GROUP BY 1) b USING (block_number)""",
    """SELECT block_number, if(price > 0 AND value <> 0, 100 / value, 0) AS share, greatest(price, value) AS most
       FROM logs WHERE time >= TIMESTAMP '2024-02-29 00:00' AND time < DATE '2024-03-02'""",
    """SELECT block_number / 1000 AS epoch, kind, avg(fee) AS fee, count_if(ok) AS passed
       FROM txs WHERE address IN (SELECT address FROM pools) GROUP BY 1, 2""",
    """SELECT block_number, reduce(filter(tags, x -> x IS NOT NULL), BIGINT '0', (s, x) -> s + x * id, s -> s) AS score,
         TRY_CAST(trim(kind) AS integer) AS code, split_part(kind, '_', 1) AS family FROM logs""",
]
