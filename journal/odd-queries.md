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

## What remains

- **The last wrong rows were rare.** The two faults of order each showed about once in 10,000 queries,
  so there may be others like them. No dates, structs or recursion were generated.
- Inside a correlated subquery, an outer column that became a decimal as `u - 1` still divides as one.
- These valid queries are refused, or fail, with DataFusion's own words:
  - `k IN (SELECT k ...)` over a subquery that has no alias;
  - a correlated `NOT IN` or `ALL` that selects the column by which it is tied;
  - a few in 10,000 deep ones, most with `ALL (SELECT ...)` under `DISTINCT ON`;
  - a `DECIMAL(38, 0)` of over 23 digits against a double.
- The manual lists what still cannot spill.
- A Polars category inside a struct fails its bundle, with pyarrow's own message.
- Hot joins, aggregates and windows that are not keyed by block are still slower than DuckDB's.
