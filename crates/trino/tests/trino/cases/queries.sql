TABLES t(n, k, x, d, m, s, a, day) AS (VALUES
    (1, 'p', 4, 1.5e0, 1.25, '0xAA', ARRAY[1, 2], DATE '2020-01-01'), (2, 'p', NULL, nan(), 2.50, '0xaa', ARRAY[], DATE '2020-01-02'),
    (3, 'q', 4, -0e0, NULL, 'b', NULL, DATE '2020-01-02'), (4, NULL, -3, 0e0, 0.01, NULL, ARRAY[NULL], DATE '2020-01-09'),
    (5, 'q', 0, NULL, -1.00, 'b', ARRAY[1, 2], NULL), (6, 'r', NULL, nan(), NULL, '', ARRAY[3], DATE '2020-02-01')),
    u(k, y, "Mixed Case") AS (VALUES ('p', BIGINT '4', 1), ('q', 7, 2), ('q', NULL, 3), (NULL, 0, 4), ('z', 1, 5))
SELECT * FROM u
SELECT a.user, user FROM (SELECT user FROM (SELECT k AS user FROM u)) a
SELECT (SELECT max(user) FROM (SELECT user FROM (SELECT y AS user FROM u))) FROM (SELECT n AS user FROM t)
SELECT 1 /* a /* b */ + 2 /*! + 4 */, 1_000, U&'\00e9', X'01 02', 'a''b\'
SELECT U.*, "mixed case", "MIXED CASE" + 1, k, k FROM u
SELECT x FROM t ORDER BY x DESC -- ordered
SELECT x FROM t ORDER BY x NULLS FIRST -- ordered
SELECT n FROM t ORDER BY d DESC, n LIMIT 2 -- ordered
SELECT -n AS n FROM t ORDER BY n -- ordered
SELECT -n AS n FROM t ORDER BY t.n -- ordered
SELECT -n AS n FROM t ORDER BY n + 1 -- ordered
SELECT n FROM t ORDER BY k DESC, 1 DESC OFFSET 1 LIMIT 3 -- ordered
SELECT n FROM t ORDER BY n FETCH FIRST 2 ROWS ONLY -- ordered
SELECT n FROM t WHERE n <> 4 ORDER BY a, n -- ordered
SELECT sum(n) FROM (SELECT n FROM t ORDER BY x DESC, n LIMIT 3)
SELECT DISTINCT k, s FROM t
SELECT DISTINCT x + 1 FROM t ORDER BY x + 1 DESC -- ordered
SELECT count(*) FROM (SELECT DISTINCT d FROM t)
SELECT count(*), count(x), count(DISTINCT s), count(DISTINCT d), count(1), count_if(x > 0), approx_distinct(k) FROM t
SELECT count(*), sum(x), min(s), array_agg(x), count_if(x > 0), avg(m), max_by(x, n), map_agg(k, x), bool_or(x > 0), approx_percentile(x, 0.5) FROM t WHERE n > 9
SELECT k, sum(x), avg(x), sum(m), avg(m), sum(d), typeof(sum(x)), typeof(sum(m)), typeof(avg(m)) FROM t GROUP BY k
SELECT k, min(x), max(x), min(d), max(d + 1), max(s), min(day), max(m) FROM t WHERE n <> 3 GROUP BY 1
SELECT k, max_by(x, n), min_by(x, n), max_by(n, x), max_by(n, d), min_by(s, m) FROM t GROUP BY k
SELECT k, bool_and(x > 0), bool_or(x > 0), every(x = 4), arbitrary(k), any_value(k) FROM t GROUP BY k
SELECT k, array_agg(x ORDER BY n DESC), array_agg(n ORDER BY x DESC, n), array_agg(DISTINCT s ORDER BY s) FROM t GROUP BY k
SELECT k, sum(x) FILTER (WHERE n > 1), array_agg(n ORDER BY n) FILTER (WHERE x = 4), max_by(n, n) FILTER (WHERE x = 4) FROM t GROUP BY k
SELECT sum(DISTINCT x), avg(DISTINCT x), sum(CAST(x AS REAL)), avg(CAST(n AS REAL)) FROM t
SELECT k, stddev(x), stddev_pop(x), stddev_samp(n), variance(n), var_pop(x), var_samp(m) FROM t GROUP BY k -- near
SELECT approx_percentile(n, 0.5), approx_percentile(x * 1e0, 0.25), approx_percentile(n, 1) FROM t
SELECT map_agg(k, length(k)) FROM t
SELECT sum(9223372036854775807 - n) FROM t
SELECT sum(2147483647 - n) FROM t
SELECT x + 1, TRY(4 / (x + 1)), (x + 1) * 2.5, count(*) FROM t GROUP BY x + 1
SELECT 'c' AS c, 1 AS one, BIGINT '2', NULL AS z, CAST(NULL AS INT), lower(s), lower(s), count(*) FROM t GROUP BY 1, 2, 3, 4, 5, 6, 7
SELECT upper(k) AS k, sum(n) AS n FROM t GROUP BY upper(k) HAVING sum(n) > 3 ORDER BY sum(t.n) DESC, k -- ordered
SELECT a, count(*) FROM t GROUP BY a
SELECT k, x, grouping(k, x), count(*) FROM t GROUP BY ROLLUP (k, x)
SELECT k, x, sum(n) FROM t GROUP BY CUBE (k, x)
SELECT k, s, sum(n) FROM t GROUP BY GROUPING SETS ((k), (k, s), ())
SELECT transform(array_agg(n ORDER BY n), i -> i + 1) FROM t
SELECT n, row_number() OVER (ORDER BY x DESC, n), rank() OVER (ORDER BY x), dense_rank() OVER (PARTITION BY k ORDER BY s) FROM t
SELECT n, 10 / row_number() OVER (ORDER BY n) - 5, ntile(4) OVER (ORDER BY n), percent_rank() OVER (ORDER BY x), cume_dist() OVER (ORDER BY x DESC) FROM t
SELECT n, lag(x) OVER w, lead(x, 2) OVER w, lag(x, 1, n * 1.5) OVER w, lag(x) IGNORE NULLS OVER w, lead(x, 1, 9) IGNORE NULLS OVER w FROM t WINDOW w AS (ORDER BY n)
SELECT n, first_value(x) OVER (w ORDER BY n DESC), last_value(x) IGNORE NULLS OVER (w ORDER BY n), nth_value(s, 2) OVER (w ORDER BY n) FROM t WINDOW w AS (PARTITION BY k)
SELECT n, sum(x) OVER (ORDER BY day), avg(m) OVER (ORDER BY n ROWS 1 PRECEDING), count(*) OVER (), max(d + 1) OVER (ORDER BY n) FROM t
SELECT n, sum(n) OVER (ORDER BY x RANGE BETWEEN 3 PRECEDING AND 1 FOLLOWING), sum(n) OVER (ORDER BY x GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM t
SELECT n, sum(n) OVER (ORDER BY day RANGE INTERVAL '7' DAY PRECEDING), count(*) OVER (ORDER BY CAST(day AS TIMESTAMP) RANGE INTERVAL '24' HOUR PRECEDING) FROM t
SELECT n, max_by(x, n) OVER (PARTITION BY k), array_agg(x) OVER (ORDER BY n ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING), count_if(x > 0) OVER (ORDER BY n) FROM t
SELECT k, sum(sum(n)) OVER (ORDER BY k), rank() OVER (ORDER BY count(*) DESC) FROM t GROUP BY k
SELECT n FROM (SELECT n, row_number() OVER (PARTITION BY k ORDER BY x DESC, n) AS place FROM t) WHERE place = 1
SELECT n, y FROM t JOIN u ON t.k = u.k AND x <= y
SELECT n, y FROM t LEFT JOIN u ON x = y
SELECT n, y FROM t FULL OUTER JOIN u ON t.k = u.k AND y > 4
SELECT n, y FROM t, u WHERE t.k IS NOT DISTINCT FROM u.k
SELECT * FROM (SELECT n, k FROM t) JOIN u USING (k)
SELECT k, n, y FROM t FULL JOIN u USING (k)
SELECT k, n, y FROM t RIGHT JOIN u USING (k)
SELECT x, typeof(x), n FROM t LEFT JOIN (SELECT y AS x FROM u) USING (x)
SELECT a.n, b.n FROM t a JOIN t b ON a.s = b.s
SELECT a.n, b.n FROM t a JOIN t b ON a.d = b.d
SELECT a.n, b.n FROM t a JOIN t b ON a.a = b.a
SELECT n, y FROM t LEFT JOIN (u CROSS JOIN (VALUES 1) v(one)) ON t.k = u.k AND one = n
SELECT n, i FROM t CROSS JOIN UNNEST(a) AS v(i)
SELECT n, i, place FROM t, UNNEST(a) WITH ORDINALITY v(i, place)
SELECT n, i, j FROM t LEFT JOIN UNNEST(a, ARRAY['x']) v(i, j) ON true
SELECT n, i FROM t LEFT JOIN UNNEST(a) v(i) ON true
SELECT n, v.* FROM t CROSS JOIN UNNEST(ARRAY[(n, k), NULL]) v(i, j)
SELECT n, v.f FROM t CROSS JOIN UNNEST(CAST(ARRAY[ROW(n, k)] AS ARRAY(ROW(f INT, g VARCHAR)))) v
SELECT n, key, value FROM t CROSS JOIN UNNEST(MAP(ARRAY['a', 'b'], ARRAY[x, n])) v(key, value)
SELECT * FROM UNNEST(sequence(DATE '2020-01-30', DATE '2020-02-01')) v(day)
SELECT * FROM UNNEST(ARRAY[5, 6]) WITH ORDINALITY
SELECT n, i, j FROM t, UNNEST(a) v(i), UNNEST(sequence(1, i)) w(j)
SELECT n, total FROM t CROSS JOIN LATERAL (SELECT sum(y) AS total FROM u WHERE u.k = t.k)
SELECT n, x IN (SELECT y FROM u), x NOT IN (SELECT y FROM u WHERE y > 0) FROM t
SELECT n, x = ANY (SELECT y FROM u), x <> ALL (SELECT y FROM u WHERE y > 0), x > SOME (SELECT y FROM u), x <= ALL (SELECT y FROM u) FROM t
SELECT n FROM t WHERE x > ALL (SELECT y FROM u WHERE y > 99) AND k >= ANY (SELECT k FROM u)
SELECT n FROM t WHERE x NOT IN (SELECT y FROM u)
SELECT n FROM t WHERE (k, x) IN (SELECT k, y FROM u)
SELECT n FROM t WHERE d IN (SELECT d FROM t) AND a IN (SELECT a FROM t)
SELECT n FROM t WHERE s IN (SELECT '0xaa')
SELECT n FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k) AND NOT EXISTS (SELECT * FROM u WHERE y = x)
SELECT n, (SELECT max(y) FROM u WHERE u.k = t.k), (SELECT count(*) FROM u) + n FROM t
SELECT n FROM t WHERE x <> 0 AND 8 / x > 1
SELECT x FROM t UNION ALL SELECT y FROM u UNION ALL SELECT 2.5 UNION ALL SELECT NULL
SELECT k FROM t UNION SELECT k FROM u UNION SELECT s FROM t ORDER BY k DESC LIMIT 7 -- ordered
SELECT s FROM t INTERSECT SELECT '0xaa' UNION ALL SELECT k FROM u
SELECT x FROM t EXCEPT SELECT y FROM u
SELECT a, day FROM t UNION ALL SELECT ARRAY[1.5], TIMESTAMP '2020-01-01 10:00'
SELECT * FROM ((SELECT n FROM t ORDER BY n LIMIT 1) UNION ALL (SELECT n FROM t ORDER BY n DESC LIMIT 1))
SELECT * FROM (VALUES 1, 2.5, NULL) v(x)
SELECT * FROM (VALUES ('a', X'01', NULL), (NULL, NULL, NULL))
SELECT * FROM (WITH t AS (SELECT n + 1 AS n FROM t), v(z) AS (SELECT max(n) FROM t) SELECT n, z FROM t, v)
SELECT n AS alias FROM t WHERE alias = 1 -- invalid
SELECT k FROM t, u -- invalid
SELECT k, n FROM t GROUP BY k -- invalid
SELECT t.k FROM t JOIN u USING (k) -- invalid
SELECT n FROM t UNION ALL SELECT k FROM u -- invalid
