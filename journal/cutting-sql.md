# Cutting SQL into stages

Seven of 24 ordinary models group or order rows across bundles, and were refused. They are now right against DuckDB, under the standard
faults. The code is `crates/engine/src/sql/stages`. [Stages](stages.md) has the control plane. Only the chosen options were built.

## One mechanism

A walk from the leaves knows how each node's rows are spread: by bundle, by a hash of some columns, in one task, or everywhere. Where a node
needs rows together that are apart, a stage ends. The [proof for bundles](per-bundle.md) says when none is needed. Each stage is then an ordinary
logical plan, so it gets routes, probes of lookups, and the operators that work in memory or spill.

| Question | Chosen | Not chosen |
|---|---|---|
| Partial states | DataFusion's accumulators, wrapped as aggregates that give or take a struct | Cutting its physical plan, which bypasses routes and steps. Writing `avg` as `sum / count`, and so on for 30 functions |
| `count(DISTINCT x)` | `x` is a key of a first exchange, which costs a stage | A set as the state, which cannot spill for a hot group |
| The hash | XXH3 of Arrow's row format, of canonical doubles and intervals | DataFusion's, which is not promised to be equal across builds |
| A partial's format | Chunks of Arrow IPC sorted by place, with an index. It is not compressed | Our Parquet writer, which takes only the types that tables have |
| A total joined back | Both sides by hash, or a broadcast if it surely has few rows. Up to ten million rows, each slot still computes it | Sending each bundle only its own keys' totals. That would spare a hot key, for two more stages |
| A tie by a transaction's hash | An exchange | Checking the hashes, as a run without stages does. That would save the exchange |

## Windows

Sending each partition to one task serves any window, but a hot token is then one task. So if the order leads with the block or a time, functions
are computed within each bundle, or each six hours. Only each key's first and last rows there meet by hash, learn their neighbours and earlier totals, and
go back. With one key, a test counts under 20 of 6,000 rows that travel. The first pass is stored, since ties could be numbered otherwise in a second.

It costs five stages, and most when keys are rare, as nearly every row is then at an edge. For `row_number() <= k`, each piece sends only its own first rows.

## Speed

The aim was to beat DuckDB, and [it was missed](figures-of-0.6.0.md#lookups-groups-and-windows-across-bundles). On ten million rows, runs at first took 1.2 to 2.7 times its wall time, and 0.9 to 1.6 times its CPU
time. Ten times the rows took at most 9.6 times the CPU time.

Only a first stage used the operators that work in memory. Now a task cuts its partials into ranges of places of 65,536 rows, keeps their columns dense,
and calls those operators on each. They gained a sort, and a window skips its own where each partition comes in order. These were measured only together.

| CPU seconds, for 1.2 million rows | `daily` | `distinct` | `many_keys` | `first_seen` | `balances` | `lag` | `one_key` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 0.6 | 2.1 | 1.1 | 2.1 | 6.4 | 2.6 | 2.1 |
| After | 0.7 | 1.1 | 0.9 | 1.8 | 4.4 | 2.3 | 2.0 |

Each is one run on four slots, but `daily` and `first_seen` are medians of four. The machine's load was over 250 on 32 cores, and repeats differed by a fifth or more.
What is left is flat: copies take under a tenth, and fresh pages up to a quarter. A reader hashes its keys again, though the partial holds their places.

## What was wrong

The guard against ordering untyped bytes knows only what its own slot has met. With the top bit clear in one bundle and set in another, `max(data)` finished
where one query fails. Such values are now sent as rows. Of 2,700 generated queries, 842 were answered in stages, and none wrongly.

Of sixteen more models, written before their author read the code, fifteen were right on three seeds, one of them with 42 nodes killed. The other rounds its block down to a day's first.
That block may lie before the source's first bundle, where the run has no job, so it is still refused. But the submit dropped that refusal, and said instead that no total can span bundles.
