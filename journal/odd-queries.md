# Odd queries on awkward data

## The problem

The [first review](review-against-specs.md) found that wrong rows came from what we inherit from
DataFusion. It left `<<` wrapping, and two queries that failed for memory in a small slot.

So about 700 short queries ran through a slot and on DuckDB, over 120 rows with nulls, both zeros,
both signs of NaN, each type's extremes and many ties. They ran again with the plan that a second
try uses. Another 35 ran on 1.5 million rows in slots of 160 and 512 MiB. The script was thrown away,
and its findings are tests in `crates/engine/tests/slot/`.

## Wrong rows (4dafffc)

| SQL | Gave | Now |
|---|---|---|
| `sum`, `avg` or `stddev` of doubles over a moving frame | 281474976710656 for 12.2, once 1e30 had left the frame; a negative variance; NaN for good | The frame is two stacks, and nothing is subtracted |
| A running `sum` or `array_agg` beside a window in the opposite order | The same error; the list backwards | Such windows are never run backwards |
| `row_number() / 2`, or any `UInt64` over a signed number | 0.5, where a `UInt32` gave 0 | Cut toward zero |
| `WITH s AS (... ORDER BY x) SELECT * FROM s LIMIT 3` | The first three of the unsorted rows | Right |
| `array_agg`, `row_number() OVER ()` or `DISTINCT ON` over a sorted subquery | The order was ignored | Refused, since the operator may reorder its input |
| `0.0 / 0.0 < 0.5`; `min`, `max` and `ORDER BY` of that NaN | True: its sign bit is set on x86 | NaN is above every number |
| `nullif(-0.0, 0)`, `PARTITION BY`, `rank`, `count(DISTINCT)` | Two zeros | One |
| `n << 62`, `n >> 64`, `n >> -1` | Lost bits; the count modulo 64 | Fails the bundle |
| `x >> 8 & 255` | `x >> (8 & 255)` | Refused |
| A `WITH` that calls `random()`, read twice | Two sets of rows | Refused |
| `'0x' \|\| data`, `lpad(data, ...)`, `'\x22'::BYTEA` | Bytes read as UTF-8, or the reverse | Refused |
| `GROUP BY ... WITH ROLLUP`, `* ILIKE` | The clause was ignored | Refused |
| `WHERE n::BOOLEAN::INT = 0` | No rows: **our** pruning trusted the cast of a group's bounds | Only numeric casts prune |

`ROLLUP (n + 1)` was refused with an internal error, because of our checked `+`. It works now.

In Python, the rows that a generator gives with `return`, and a pandas `RangeIndex` with a name, were
dropped without a word (66dafe0).

Our sort, window kernels, join swap and splitting class gave no wrong row.

## What could not spill (0978f48)

| On 1.5 million rows | Failed in | Cause | Now |
|---|---|---|---|
| `NOT EXISTS`; three windows | 160 and 512 MiB | DataFusion's sort takes more memory in order to merge or spill | Our sort writes runs, and DataFusion only merges the files |
| `sum(x) OVER ()` | both | The partition was held | It goes to scratch while it is totalled |
| `NOT IN` a list of 100 rows | both | The **outer** rows were held, not the list as the manual said | An anti join and two counts |
| A cross join with one row | 160 | The left side was held, not the smaller | Sides change places, or a nested loop spills |
| `EXCEPT` | 160 | The aggregate had no room to read its own spill back | On the second try `DISTINCT` sorts first |

The black-box test also met a sort that failed on 40,000 rows. A running `min` of bytes gave each tiny
partition a buffer of its own, and the sort was charged for all.

The test of a partition that cannot fit used `count(*) OVER ()`, which now spills. It uses `ntile`.

CPU seconds and peak MiB of one release slot on 6 million logs. Each pair ran at the same moment, at a
load average of 40 to 80 on 32 cores, so only the join's gain is more than noise.

| | Before | After |
|---|--:|--:|
| Join across blocks, three pairs | 32.7, 24.8, 25.9 s; 326 to 347 MiB | 25.0, 21.7, 23.4 s; 323 to 343 MiB |
| Sort | 7.1 s; 250 MiB | 7.6 s; 281 MiB |
| Window by hash | 8.3 s; 253 MiB | 8.0 s; 284 MiB |
| Window of one key | failed | 6.3 s; 268 MiB |

## Wrong guesses

- **That `EXCEPT` needed a floor under its share of memory.** It asked for 5.9 MB of 5.3. Given 8, it
  asked for 8.3.
- **That a second try's batches of 512 rows made the hot join slow.** With 2,048 it took 24.1 and
  23.5 s, and with 8,192 it took 23.1 and 21.7.

## Random queries (0aca0e9, 05f2dcd, 35be681)

Short queries test one operator at a time. So a generator composed them: subqueries, `WITH`, joins,
windows, groups and set operations, up to four deep, over 60 rows of awkward values. Some 23,000 were
compared with DuckDB, each on the first plan and the second, and on both again with sorts and windows
forced to spill. About 6,000 of them also ran on four partitions, as `query` does. Another 560 ran on
200,000 rows in a 160 MiB slot, and none of those gave a wrong row. After the last fix, 22,000 new ones
gave none: 10,000 on the first plan, and 12,000 on the second and with forced spills. The generator
was thrown away.

| SQL | Gave | Now |
|---|---|---|
| `GROUP BY`, `DISTINCT`, a set operation or `IN (SELECT ...)` on NaN | Two NaNs | Keys are made canonical after the optimiser, when all of these are groups or joins |
| A join that spills, on a double and another key | Rows lost where `-0.0` met `0.0` | The same |
| A tuple or an `ANY` with a null | True or false | Null. They are spelled out before planning |
| `coalesce(u, 0) / 2`, `sum(u - 1) / 2` | A fraction | Cut toward zero |
| `r / 10`, with `r` a subquery's `u - 1` | A fraction | Refused. A rewrite would change types that the plan has already used |
| A total with a false `HAVING (SELECT ...) > 0` | A row of nulls | The condition stays above it |
| `HAVING random() < 0.5` | The condition was applied to rows | The same |
| `ORDER BY`, a window or a group over a join of two sorted sides, or over an outer join that spills | Rows out of order; one group in pieces | The plan is not told of the second side's order |
| `ORDER BY` or `DISTINCT` on a moving `count` | The same: DataFusion takes it never to fall | It is not told which way an aggregate moves |
| `RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING` at an unsigned 0 | Rows in an empty frame | The key is widened |
| A keyed window or `array_agg` over `ORDER BY ... LIMIT` | Another order, after a spill | Refused |

Faults in our own changes above:

- A condition on a double, on the kept side of an outer join or `EXCEPT`, panicked. The optimiser tries
  conditions on nulls that have no type. Shifts had the same flaw.
- A window's total ran its `FILTER` on no rows, which some functions fail on.
- A window was refused memory for its first batch, and `EXCEPT` with a double did not sort first.
- `array_agg(DISTINCT ...)` over a sorted subquery was refused for nothing.

Spelling out 3,000 tuples made planning take about ten seconds, so a list of over 256 is refused.

Two wrong guesses: that `ALL` over a list was wrong, as this entry said, and that `ANY` could be its
negation. It takes no list of binary. And two new tests of spilling passed with their fixes turned off,
until they were rewritten.

The decoder was read beside the Solidity ABI specification, and no wrong value was found. It refuses
three things that the specification allows: `fixed` and `ufixed`, `T[0]` and `()`.

## Times, nested values and correlated subqueries (dae8de5 and after)

No round had generated dates, structs or recursion. About 1,200 short expressions and queries came
first, on 60 ordinary rows and 25 extreme ones, and found most of what follows. Three generators then
composed times, lists, structs, maps, text, decoded values, recursion and correlated subqueries. Each
query ran through a slot and on DuckDB, and again in up to four spans if its class allowed. Only the
first plan ran. **No split changed an answer.** After the last fix, about 26,700 new queries gave no
wrong row, and 3,300 more were refused, nearly all of them correlated. The scripts were thrown away.

| SQL | Gave | Now |
|---|---|---|
| `t2 - t1 > INTERVAL '1 day'` | Never true: months, days and nanoseconds were compared in turn | Intervals are made canonical where doubles are |
| `extract(hour FROM t2 - t1)` | The days' hours too | The same |
| `day - INTERVAL '1 hour'`; half a second added to `from_unixtime` | The same day; the same second | A timestamp in microseconds |
| `to_timestamp(s) AT TIME ZONE 'Asia/Tokyo'` | Moved the wrong way: the session had no zone, so nothing was an instant | The zone is UTC |
| `to_timestamp` of a NaN or huge double | 1970; 2262 | Fails the bundle |
| `s > DATE '2024-01-01'`, `s::DATE`, an unsigned `s::TIMESTAMP` | Seconds read as days or nanoseconds | Refused by one check of all casts, written or implied |
| `id::BYTEA`; a `CASE` of structs with different fields | Little-endian bytes; a field dropped | The same check |
| `avg(t2 - t1)` | A negative number, once the total passed 292 years | Refused |
| `RANGE 7 PRECEDING` over dates; `to_char(t, 'YYYY')` | Far more than seven days; `YYYY` | Refused |
| A decimal `=` or `>` a double | 1.005 above 1.005; a failure past 23 digits | Compared as doubles, or exactly with a constant |
| `max` of a struct; `array_agg(DISTINCT x)[2]` | A null field equalled any value; `DISTINCT` was ignored | Refused |
| `length([1])`; `round(x) FILTER (...)`; `regexp_match` with `(x)?` | 3; no filter; later groups moved up | Refused |
| `s ~ 'a\\b'` | True of `ab`, as a `LIKE` | Right |
| `m['a']` on a table's map | Failed every bundle: the key was another kind of text | Right, and a column may be the key |
| A recursive `UNION` | 237 rows of 272. Nulls make hashes collide, and such a row was taken for a repeat | Refused, but for one plain column |
| `(SELECT count(*) ... WHERE b.time::DATE = a.day)` | 87 rows for 60: it was grouped by `time` | Refused |
| `EXISTS`, `ANY` or `HAVING` on a correlated total; a lateral `DISTINCT` | The row for no match was lost; repeats | Refused |
| `r / 2` with an outer row's `u - 1`, or one in a list or `round` | A fraction | Refused or cut, as elsewhere |
| `k IN (SELECT k ...)`, where neither has a table | Refused as ambiguous | The subquery's column is renamed |

Two refusals are wider than the fault. A recursive `UNION` lost no row that we saw without nulls,
but any source column may have them. Most `EXISTS (... HAVING count(*) > 2)` were right, but a
narrower rule, on tests against the outer row alone, still let wrong rows through.

A wrong guess: that a timestamp cast to a number should be refused too. The black-box test does that
with a unit that it names, and was right to.

These differ from DuckDB as DataFusion or PostgreSQL does, and were left: a null in a list is below any
value, `substr` does not count from the end, base64 has no padding, and `&` binds tighter than `|`.

`round(1e308, 2)` was infinite, and `extract` from a time hundreds of thousands of years away was null.
A contract's "never" deadline is such a time. Both now fail, through one wrapper that compares the
odd values going in with those coming out.

## What remains

- **The last wrong rows of the earlier round were rare**, about once in 10,000 queries, so there may be
  others like them. Correlated subqueries are the likeliest place.
- These valid queries are refused, or fail, with DataFusion's own words:
  - a subquery that names a row two levels out, or an outer column inside `[...]`;
  - a recursion that reads itself in a subquery;
  - a few in 10,000 deep ones, most with `ALL (SELECT ...)` under `DISTINCT ON`;
  - a decimal against a constant, if the two need over 38 digits together;
  - `from_unixtime` of an unsigned 64-bit integer, and an interval times a number.
- The manual lists what still cannot spill.
- Hot joins, aggregates and windows that are not keyed by block are still slower than DuckDB's.
