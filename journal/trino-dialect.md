# The Trino dialect is a typed translation

## The problem

A team that ported 21 of Dune's Spellbook models had to edit 14, and at most 56% of all 7,481 would have been accepted. Worse, accepted SQL could
mean something else: a real Trino showed 24 kinds of silent difference, from nulls in `concat` to casts that round.

## Options

None but the last was built. They were weighed against those 24 kinds.

| Option | Why not |
|---|---|
| Rewrite the text without types, as SQLGlot does | A third of the kinds depend on types: integer widths, decimal scales, how a double prints, what `date_trunc` gives. Whatever it does not know passes through with our meaning |
| Swap functions and add rules inside DataFusion's planner | Its coercions and its names decide before any rule runs, and what is not patched is silently accepted |
| Build logical plans directly | It would bypass the fifty patches over DataFusion that act on a query's text |
| **Check names and types by Trino's rules, and write the default dialect** | Chosen. What is not listed cannot be written out, so refusal is the default. Routes, stages and keys need to know nothing |

## How it works

The lowered text leaves nothing implicit: every column has its table, every operand has the other's type, and every order says where nulls go.
The default dialect's lenience for hex is switched off for it, and its 256-bit numbers are kept.

Each operation has one kernel on single values. Those that mean the same in both dialects, such as comparisons and integer arithmetic, also have
a template, which is used where it can be. The rest become *programs*: functions that run kernels row by row. `TRY` and lambdas put their whole
body in one program. So `TRY` is exact, and does not depend on nulls passing upward, and the engine never sees a lambda. The price is that
native operations exist twice. The recorder therefore asks for each expression both bare and under `TRY`.

- **Stored layouts stay.** Casting an unsigned block column or a timestamp in milliseconds at the scan would hide statistics and keys. So constants
  are written in the column's type, and a column is converted only where it meets another layout.
- **`b <> 0 AND a / b > 1` must not fail.** Trino stops at the first false operand, and DataFusion computes all. A condition that ordinary values
  can fail is put in a `CASE` behind those before it, unless it may be a join's key.
- **Equality of doubles and arrays differs** for NaN and for nulls inside. In a condition, null is as good as false, so such a value is made null
  and the join stays a hash join.
- **Two kinds of failure.** `TRY` hides only what fails in Trino too. A value that is merely beyond the dialect, such as another time zone, fails.

## What the judge found

The kernels were written from Trino's documentation and 23 probes. Of the first 1,100 or so recorded queries, 19 differed:

| Guess | Trino |
|---|---|
| Text may have spaces around it when cast to a decimal, as to a double | It may not |
| A `REAL` prints its shortest digits | Seven |
| An array with a null appended has it as an item | It is null |
| Years elapse as Joda counts them | They are months divided by 12 |
| `date_format` cuts to milliseconds, as `date_diff` does | It rounds |
| `json_query` of empty text is null | It is the text `null` |

**The first recorder proved less than it seemed to.** For an expression that fails on some row, it asked for `TRY(x)` beside
`CASE WHEN TRY(x) IS NOT NULL THEN x END`. Trino computed the shared `x` first, so all 90 or so such queries failed, and passed by failing here too. The decimal's
spaces showed only in `TRY_CAST`, which gave it away. They are separate queries now, and found three more differences.

On twelve new seeds, 3,000 generated queries and twenty models gave no wrong answer in any way of running them. Trino failed on 7, and 81 were
answered only by `query`, since a run needs a block column. Trino took about a second for each on a busy machine, with each query's tables as `VALUES`. With stored tables and only Java's quick compiler, it takes a tenth of that.

**On 80 more seeds, 20,000 generated queries and the twenty models on each gave no wrong answer.** Of those 21,600, 20,912 agreed in every way, 642 were refused as runs,
all but one for lack of a block column, and Trino failed on 44. Two failed here alone: a null hash as a window's only key, and `TRY_CAST('0xaa-swap' AS DOUBLE)`, which is taken for a double
in hex. 52 seeds ran before the changes under *What it costs*, and 28 after.

**Text that only resembles a number no longer fails.** Three kinds of text counted as beyond the dialect, so not even `TRY` hid them: any with `0x` and a `p`, any with a numeral of another
script, such as `m²`, and any that was not plain base 64. Each is now read as Java reads it, and 58 such values have Trino's answers. The test for hex had also missed `0X1p3`, which was null and is 8.
The one query that was refused for another reason than its block column had [two ordered `array_agg`s](bugs/ordered-aggregates-have-no-plan.md).

After these and the shortcuts below, 1,620 queries on six new seeds gave no wrong answer, and none failed here alone. Nor did 1,084 that had two ordered `array_agg`s, or random arithmetic under `TRY`. The 20,000 were not run again.

**A null hash as a group's or a window's only key still fails its bundle,** in both dialects, with a hint. It is [the check](per-bundle.md#hashes) that keeps each bundle from giving a group of its own.
Only stages can answer such a query, and they are chosen before any hash is read. Choosing them whenever a hash may be null would make every group by transaction shuffle all history at each refresh.
The right rule needs the index of hashes to record nulls, the function's own keys to be computed in those bundles, and the submit to be planned again. That changes a stored record and five crates, and was not built.

**Trino is wrong once.** Version 434 counts every row for `count(DISTINCT 2)`. We give 1, and the generator avoids it.

## How much it takes

**Of Spellbook's 7,481 models at `cecf0fa`, 6,894 are planned whole: 92%.** They were rendered as for a full refresh, with Jinja and stand-ins for dbt's
own macros, which failed on 4. The first count, of 91%, looked only at syntax and at functions' names, since the models' sources have no types.

So this count searched for types. A copy of the analyzer gave each table the columns that a model asks of it, guessed their types from their names, and
changed a guess wherever that moved the first error further on. The real planner then had to take the model over empty tables of those types, down to its
physical plan. A search that fails counts as a refusal, so for constructs this is a floor. It does not show that Dune's own types would pass, nor that a model
has the block column that a run needs.

The largest true gaps are Dune's table functions, `MATCH_RECOGNIZE`, `initcap` and `left`, `IN (SELECT ...)` in some `CASE`s, POSIX classes in patterns,
and wildcards in paths. The count also found two faults: a selected column named `user` lost its name, and an interval had no `day`.

## What it costs

Eleven models ran beside their twins in the default dialect, over 2.7 million generated logs and their transactions. Each figure is the cluster's least CPU time of
three runs, as a multiple of the twin's. The machine was busy, so a tenth either way is noise.

| Model | At first, in a release build | Now, in a test build |
|---|---|---|
| Transfers; sums by token; a join to transactions | 1.02; 0.94; 1.06 | 1.04; 0.95; 0.86 |
| A window; `max_by`; days and months; a filter on an amount | 0.96; 0.89; 1.10; 1.07 | 0.93; 0.99; 0.98; 0.86 |
| Swaps, with `abs` of words | 1.24 | 1.04 |
| Keys made of text | 1.79 | 0.97 |
| Fees in decimals and doubles | 1.44 | **1.30** |
| `TRY` that fails on two rows in five, and `greatest` | 1.51 | **1.30** |

The builds differ, so the two columns are no exact comparison: a test build optimises programs less, and makes what both twins share slower. The changes were not timed one by one.
The profile showed the walk of each row's expression, a big integer for each decimal, and a copy of each word. So a program of one call now needs no walk, decimals use 128 bits where those do,
32-byte values become words with no copy, and `abs` of a word, `substr`, and casts of integers and bytes to text are the default dialect's own.
What was left was one call for each row and operation, and a message for each row that fails under `TRY`.

All eleven have their twins' tests in the scan, and their class of splitting. One route also carries `topic0`, since the `CASE` that shields a conversion names it.

### Whole columns

Arithmetic, casts between numbers, `greatest` and `least`, and bytes as words now have *shortcuts*, which loop over columns with the row kernel's own arithmetic. Under `TRY`, a row that fails is marked null and gets no message.
A shortcut that meets a rare case, such as NaN or a product of over 128 bits, gives up, and that batch goes row by row. More templates were the other option, but Arrow's decimals have other scales and roundings than Trino's, and none can stand under `TRY`.
Words under `TRY` still go row by row, but in 256 bits, where they took a big integer each.

The two slow models had not been kept, so the first two here are written after their descriptions. The other four are new, and all but the last guided the work. They ran on 2.4 million logs and their transactions, with 4 slots on 8 cores of a busy machine.
Each figure is the cluster's CPU time as a multiple of the twin's: the median of five alternating runs, and then the least.

| Model | Before, release build | Before, test build | Now, test build |
|---|---|---|---|
| Fees: `CAST(gas_used AS decimal(38,0)) * gas_price`, and that over `1e18` | 1.43; 1.20 | 1.31; 1.26 | 0.92; 0.91 |
| `TRY(varbinary_to_uint256(data))`, and `greatest` | 1.19; 1.21 | 1.19; 1.22 | 0.91; 0.90 |
| `TRY(n_data_bytes / (log_index % 3))`, and `least` | 2.50; 2.59 | 2.35; 2.36 | 1.09; 1.10 |
| `TRY` of a word over an integer | | 1.43; 1.61 | 1.03; 1.02 |
| Only decimal products, a sum and `floor`, on two narrow columns | 3.45; 3.49 | 2.98; 3.20 | **1.35; 1.42** |
| `round(amount / power(10, n), 2)`, which has no shortcut | | 0.98; 0.99 | 1.08; 1.25, and 1.02; 1.01 in another round |

The last row's code did not change, so it shows the noise. In the fifth, the profile has the shortcuts' own loops at ten times Arrow's. A test build optimises them at level 1 with checks for overflow, and Arrow's at level 3.
**The new code was not timed in a release build.** A `TRY` with any other operation in it, such as a `CASE`, is walked for each row as before.

## What no judge saw

Dune's additions follow its documentation. It does not say what `-x` of a `UINT256` is (taken as `INT256`), how a double rounds to one, what type an
integer constant of over 64 bits has (taken as `UINT256`), or what `varbinary_substring` does outside its value (taken as `substr`).
