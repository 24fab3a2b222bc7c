# A generator of queries that stays

## The problem

Three rounds of [generated queries](odd-queries.md) ended with no wrong row, and each generator was
thrown away. Then ordinary SQL gave wrong rows: two scalar subqueries that differed only in a filter,
and a correlated subquery over two tables with a column of one name. Nothing had generated those, and
nothing could be run again after a change.

## What is compared

`testing/fuzz` answers each query in four ways, and DuckDB judges each:

| Way | Against |
|---|---|
| A slot's check, then each bundle alone | The whole tables. Each bundle in turn, only if the check asked for `--per-bundle` |
| The same, with one bundle cut in two | The same |
| The same, with one bundle in a scan shared with other generated queries | The same |
| `query`, on four partitions | The whole tables |

So a query that is accepted without `--per-bundle` must give the answer of one query. Two of each
seed's 500 also go through `rebundle run` on a cluster, whose verdict must be the driver's.

Every query has one right answer: a window or a `LIMIT` that needs a total order has one, and doubles
are multiples of 1/8. Names come from short lists, so that they collide. A query is a tree that knows
what could replace each part, which is how a wrong one is shrunk.

## Options

CPU per query, on a machine with a load of 70 to 130 on 32 threads:

| Driver | ms | |
|---|--:|---|
| A run on a cluster for each query | not measured | It cannot choose where a bundle is cut, or who shares a scan. Kept as a sample |
| Slot and `query` in one process, on the cluster's store; three bundles, cut twice | 117 | The store took a fifth |
| The same on a store in memory; mostly two bundles, cut once | 80 | Chosen. The profile is flat: planning three times, and DuckDB |

At that cost 100,000 queries take about 21 minutes on eight loaded cores. The aim was ten.

The generator is in Python, beside DuckDB, so a change to it needs no build.

## What it found

| SQL | Gave | Now |
|---|---|---|
| `ORDER BY x`, where one output is named `x` and another is the group key `x::DATE`, or the column `x` of a subquery with no name | Sorted by the other, so a `LIMIT` kept wrong rows | Right |
| `GROUP BY k, ROLLUP (n)` over a subquery that is grouped by `k` | No subtotals: `n` was added to every set | Right |
| An outer join on `IS NOT DISTINCT FROM`, under `WHERE a.y = b.y` | Rows in which both `y` are null | Right |
| `sum(x)` beside `sum(x::DOUBLE)` | Refused as two columns of one name | Right |
| `bit_or` over a moving frame | Passed the check, and failed every bundle | Right |
| `TRY_CAST(x AS DECIMAL(4, 2)) NOT IN (1)` | Rows in which the cast is null, since the optimiser dropped it | Right |
| `x::INT AS x` beside `unnest`; a lookup that casts the column that ties it; a tuple of binary and text `IN` a subquery | Refused misleadingly | Right |
| `sum(DISTINCT x)` over a window against its input's order | Passed the check, and failed every bundle | Right |
| `count(*) OVER ()` under `ORDER BY k LIMIT 1`, over a subquery with that order | Counted one row: see [below](#a-limit-below-a-window) | Right |

The first 100,000 queries (seeds 1000 to 1199) ran before most of those were mended. Nine answers
differed: one for each of the first three faults, and six by dialect. Later ones:

| Seeds | Built from | Queries | Wrong | Refused | Failed a bundle |
|---|---|--:|--:|--:|--:|
| 20000 to 20039 | 7fe9d21, before `TRY_CAST` was mended | 20,000 | 0 | 6.7% | 0.6% |
| 21000 to 21059 | 5bb52bb | 30,000 | 0 | 6.5% | 0.8% |
| 22000 to 22079 | 0109e13 with every mend but the window's | 40,000 | 1, by `query` | 5.9% | 0.9% |
| 30000 to 30199 | f3ccd8a, with every mend above | 100,000 | 0 | 6.1% | 1.0% |
| 61000 to 61059, with the wider forms | 5d51334 | 30,000 | 0, and a false report | 6.0% | 0.8% |
| 84 of 910000 to 910119 | 0.3.0, with the check of hashes | 42,000 | 0 | 4.9% | 0.5% |
| 920000 to 920035 | 0.3.0, also with sorts kept above unions | 18,000 | 0 | 5.1% | 0.8% |
| 940000 to 940039 | 0.3.0 | 20,000 | 0 | 4.9% | 1.0% |
| 950000 to 950023, and 960000 to 960175 | 6ee3533, a little short of 0.4.0's last changes to SQL | 100,000 | 0, and a false report | 5.0% | 0.6% |

So 0.3.0 refused 5.0% of 60,000, where 0.2.0 had refused 6.1% of 100,000. The generator has more forms now, so the two mixes differ.
The aim was 100,000, and time ran out. Three batches of twelve seeds are not counted: in each, `import` took one seed's sound shards of
`logs` for copies, which ended the batch.

In the last row's report, seed 960104's query 310 has a frame that ends 3 before infinity, and so holds its peers. DuckDB, asked directly, gives
rebundle's rows. Why the judge's copy of the query did not is unknown.

In the earlier false report, DuckDB's spelling of one form was the same as a key beside it in a `CUBE`. It has another now.

Of seeds 30000 to 30199, DuckDB judged 92,923 answers of a slot alone, 41,151 split, 57,609 shared, 384
through a cluster, and 94,268 of `query`. It could not answer 18 queries. They took 12 minutes with 24 jobs.

A third needed `--per-bundle`. Nearly every failure is a null hash or an overflow. Half of the refusals are
correlated subqueries that are tied by more than `=`; then come `EXISTS`, `IN` or `HAVING` on a correlated
total (0.8% of queries) and a block column that is a decimal, from a signed and an unsigned one (0.5%).

Each wrong kind showed about once in 100,000, so others as rare are likely. **Not mended:**

- Once, two aggregates that differ only in a subquery or a cast were refused by a bundle, not by the check.

Without their patches, twin subqueries gave 4 wrong answers in 1,000 queries, and equal names 3.

## A limit below a window

To spare a sort, DataFusion's `replace_with_order_preserving_variants` makes a merge further down keep
order, and gives it the sort's limit, whatever lies between. Its source also shows that, when it gives
up, it takes the order from merges that choose a subquery's `LIMIT`; no query has shown that.

It has no switch. Hiding the order below each sort with a limit would mend only the first fault, so
`exact/merges.rs` runs the other steps of `EnsureRequirements` without it. That may leave a sort where a
merge would do; the cost was not measured.

Of 260 variants (windows, frames, `OFFSET`, `DISTINCT`, `unnest`, joins and unions), 20 were wrong by
`query` and 8 by a slot. None is now.

## The shapes of models

Seeds from 110000 add regrouped joins, as-of joins and a `WITH` that is read twice. Two runs of 50,000 were both stopped early, so their counts are estimates.

| Seeds from | Built from | Queries | Wrong |
|---|---|--:|---|
| 1100100 | ce1e200b | over 20,000 | At least 29, all [statistics or fills that were read twice](bugs/with-read-twice-has-other-statistics.md) |
| 1200000 | 96b1fd8d, before its rebase | over 30,000 | 2, both [a limit over a lateral join](bugs/limit-over-a-lateral-join-is-read-twice.md) |

After those fixes, 7ab7379a answered 30,000 more, on ten seeds from each thousand from 1300000 to 1305000. Of them, 4,030 were refused,
465 failed a bundle, and [one was wrong](bugs/limit-over-unnested-sorted-rows-is-read-twice.md).

## Models over a chain

A few dozen rows never reach the paths for large data. So seeds from 3000000000 (`--chains`) make a small chain, binary or hex, with recorded
filters and 648,000 prices, and ask 125 models in one scan. The report counts wide scans and spared bundles, but not lookups that were read by the period.

| Seeds | Built from | Queries | In a wide scan | With a spared bundle | Wrong rows |
|---|---|--:|--:|--:|--:|
| 3000770000 to 3000770002 | Shortly before a10ba967 | 750 | 613 | 85 | 0 |
| 3000780000 to 3000780002 | The same, and each also through a cluster of 7d868cef | 375 | 373 | 61 | 0 |
| 3000790000 to 3000790002 | 7d868cef | 375 | 374 | 49 | 0 |

Seeds 7700000, 7700001 and 7710000 to 7710002 gave 1,750 ordinary queries, and none was wrong.

The driver refused 15 of the first 1,125, which name a table that it had not bound. The two that were examined name a lookup that the plan does not need, which a cluster
binds all the same. The driver now does too.

## Upstream's fixes

DataFusion's log was read from 56.1.0 to 8f28f3ed3e, with the open pull requests from 24500 to 29035. Most were judged by their titles.
About 105 queries tried those that touch our dialect, and found [five faulty functions](bugs/functions-mind-their-neighbours.md).
Fixes to spilling, dictionaries and file statistics were not tried.

## Wrong guesses

- **That the limit below a window needed `query`'s several partitions.** `UNION ALL` gives a slot several too.
- **That `ROLLUP (t.a, a)` was our fault.** DuckDB sees two keys there, and PostgreSQL one.
- **That DuckDB could be the only judge.** Its optimiser gave a row for a block that no table has.
  An answer is wrong only if it differs from DuckDB's both with and without the optimiser. That
  settled about one query in 10,000.
- **That `true IN ((n IN (SELECT ...)))` was our fault.** DuckDB's parser takes a list of one such item for
  its subquery, so that `true IN ((4 IN (SELECT 1)))` is true there. It is given another spelling.
- Four reports were differences of dialect, in which we follow PostgreSQL: `'1.00'` is no integer,
  `array_to_string` of nulls is empty, and in a subquery's `WHERE` or a `HAVING` a name is a column's
  before it is an output's. DuckDB is given another spelling.
  So it is for `array_has([], NULL)`, which is null here.

## What it does not reach

Spills and large bundles; recursion; columns of structs, maps or words; and whether a
refusal was needed. Seeds from 60000 make structs, maps, 256-bit numbers, local times and spellings of an address inside expressions. About one query in 250 is valid, and refused in
DataFusion's words or misleadingly. `--error` shrinks those.
