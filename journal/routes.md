# One kind of leaf, and tests derived from meaning

## The problem

[The dense path](dense-path.md) was entered by matching syntax: a row-wise plan over one source, with `=`, `IN` or `e IS NOT NULL`. A profile of
`bench/varied` showed nine of its twelve decoders missing that path or being hurt by it. `e.from = x` got every row, a join or a second
scan got no tests at all, and each function parsed and respelt hex again. There were three kinds of leaf: routed, direct, and folded into a scan.

## The design

Paths are under `crates/engine/src/sql/`. It came in 01f26e3a.

| Step | Where |
|---|---|
| Joins and filters tell each scan what they demand of its rows. A join on `e.to`, or a product that could overflow, stays where it is and still picks the event | `demands.rs` |
| A condition needs a match if it folds to false or null once that decoding's fields are null. A match gives tests: its `topic0` or selector, and which topics are absent | `implied.rs` |
| Any condition on one column that is known not to fail is a test, a decoded word's included. `OR` gives a test for each column that all its arms test | `implied.rs`, `fallible.rs` |
| Tests get one wording and order, so that runs with equal meanings share a route | `normal.rs` |
| The steps above the scan lose what it has tested, compute each match once, and decode from the hex that the scan has parsed | `flatten.rs` |
| The rest is lowered to dense columns. That and its route are a leaf, of every plan | `lower.rs`, `leaf.rs` |

| Question | Options | Choice |
|---|---|---|
| Whether a condition needs an event | List the forms; fold it | Folding, by DataFusion's simplifier. It leaves a `CASE` with a null `WHEN`, so that has a rule of ours |
| What cannot fail | Try it, and fall back on an error; a list | A list. A test sees dictionary entries and other routes' rows, so an error there says nothing of this query |
| Hex that is output or joined | Bytes throughout, with an escape for irregular text; text | Text. The writer needs it anyway, and `canonical_hex` now returns its input if a vector check finds it regular. **So join keys are still compared as text.** Bytes were not built |
| Which topics to test | All lengths; only absent ones | Absent ones, and the fourth. Those columns are then not gathered. The rest of a match stays in the leaf |

Seeded tests word each meaning in several ways and put it in seven shapes of query, on binary and on spoilt hex. All must show the same tests in a dry
run, and give the rows of the same query over a subquery with a `LIMIT`, below which nothing is pushed. That test found three wordings that
differed: a `CASE`, `IN` beside `NOT IN`, and a constant on the left.

## Each change alone

One build of e937b9dd's changes with temporary switches. CPU seconds of the cluster on 4 cores, as medians of three, with every row checked. Binary is 16 bundles and
hex is 4. **The machine was heavily loaded, and equal settings differed by 15%, once by 60%.** Only the figures in bold stand clear of that.

| Taken away | Varied, binary | Varied, hex | Realistic, binary | Realistic, hex |
|---|---|---|---|---|
| Nothing | 3.8, 3.3 | 1.8, 1.5 | 4.8, 4.3 | 2.4, 2.0, 2.1, 1.8, 2.9 |
| All tests, and parsing in the scan | **5.5** | **3.5** | | |
| Folding | **4.8** | 1.9 | 5.0 | 2.4 |
| Tests other than those of a match | 4.4 | 1.8 | | |
| Tests of absent topics | 3.7 | 1.7 | | 2.0 |
| Parsing in the scan | | 1.8 | | 1.9, 2.1, 2.4 |
| The kernel for a short `CASE` | | | 4.5 | |

One more round on hex, at a lighter but rising load, gave these for varied and realistic: nothing taken away 1.5 and 1.9, parsing 1.7 and 2.2, absent topics 1.7
and 1.8, other tests 2.0 and 1.9, folding 2.1 and 2.4, and all 3.3 and 2.9.

`canonical_hex`, the demands of joins, and the kernels for hex and for changes of layout were not timed alone. With the kernels, realistic went from 5.1 to 4.6 and
varied from 3.9 to 4.1, between builds that also differed elsewhere.

Against the Polars pool on that machine, 16 binary bundles ran at 1.5 (varied) and 2.1 (realistic) times its speed, and 2.3 and 2.6 by CPU time. **The aims of 3.5, and of 4.5 on hex, were
not reached there**; [the current figures](../docs/reference/performance.md) are from a quiet one. Alone, in one run each, eleven of the varied twelve took less CPU than
the pool, and nine took more wall time. `undecoded_logs` took more of both.

## What is left

Shares of one slot's samples, on the realistic twelve in binary, before the kernels. Planning is paid again in each slot, so its share grows with their number.

| Stage | % | What is left |
|---|--:|---|
| Expressions | 25 | About 200 ns a row, against an estimated floor of 25 |
| Of those: writing hex and digits | 10 | Digits are still one call and one copy of varying length each |
| Matches and fields | 7 | A field is copied twice: page to route, and route to field |
| `CASE` | 4 | One with costly results, or over 8 branches, is still DataFusion's |
| Tests in the scan | 3 | |
| Planning | 3 | With four slots and four bundles it is about 30% |

Planning takes 7 to 11 ms for each run and slot, and its profile is flat: 31% binding, 26% optimising, 12% parsing, 11% making a session and 9% making leaves.
A submit plans twice, once to learn which tables are read whole, and one process planned all twelve submits.

## Wrong guesses

- I expected parsing in the scan to rank first on hex. Once tests have thinned a route, it saves about a tenth at most.
- I expected kernels to be what was left. On short runs, planning and the kernel's zeroing of fresh pages took half of the slots' time.
- I took the skipping of row groups to follow from the tests. An `OR` over several columns gives no test and still skips groups, which an older test showed.
- A step's quick plan and the one that it falls back to share a route, so the second's whole struct made both read `topic0` and `topic3`. A dry run's list of routes showed it.
