# Fusing a pipeline's steps

## The problem

The first held-out decoders, now `bench/varied`, were level with Polars and slower than 0.1.0. Stacks of a release
build put 26% of their time on lz4, and 42% on hex, in filters and projections. Their plans showed why.

- `WHERE e.value = 0` without `e IS NOT NULL` gave the scan no predicate, so the route held every log. Three of the
  twelve were written so, and none of the decoders that we had tuned on.
- DataFusion's common subexpressions become layers of projections. The match was computed again in each, and the fields
  above a filter were read by the slow kernel that allows for rows that do not match. One plan had four such layers.
- `topic0 NOT IN (…)` was not tested in the scan either.
- Parsing hex took 15% by itself: a call of the library for each value, which checks and dispatches before it starts.

A third of the set's cost was elsewhere, in its block-local decoders: see [their routes](block-local-routes.md).

## The design

`pipeline/fuse.rs` writes all steps in terms of the scan's columns, unless that would copy a volatile call or pass 2,048
nodes. A condition that cannot be true where a field is null gets that field's match ahead of it (`abi/src/strict.rs`).
The scan then has its predicate, and later fields are read without matching. Common subexpressions are found again
within the step, but only those that every row computes, since a branch's may fail on other rows.

| Option | Verdict |
|---|---|
| Teach DataFusion's optimiser, by `is_strict` | Not built. It would also change which outer joins it removes, and leaves the layers |
| Turn off its common subexpressions | Not built. Operators above a pipeline still need them |
| **Fuse, and eliminate again** | It also replaced the second inliner, in `pushdown.rs` |
| Test in the scan any condition on one decoded field, such as `e.spender IN (…)` | Not built. By arithmetic it is even: about 8 ns a source row to judge a large dictionary, against as much to gather a route of 8% |
| Push `<>` and `NOT IN` always | Not built. Most rows pass, and the decoder would no longer share its event's route |

## Each change alone

CPU seconds on 6 cores of a virtual machine, with rows checked, old and new in turn: the median, and the range. Optimised
development builds. **The machine's noise was about a tenth**, so only the rows in bold stand clear of it.

| Change | Work | Before | After |
|---|---|---|---|
| Fusing, and the kernels that parse hex and print digits (976a9c6) | Varied, lz4 | 16.6 (13.4 to 16.8) | 14.8 (14.3 to 14.9) |
| | **Varied, hex** | 28.4 (27.8 to 29.2) | 24.0 (23.5 to 25.5) |
| Nearly the digits alone, as these plans hardly change | Realistic, lz4 | 9.8 (9.8 to 10.5) | 10.4 (10.4 to 10.8) |
| Nearly the parser alone | Realistic, hex | 15.0 (13.9 to 16.6) | 14.2 (14.0 to 15.5) |
| The scan tests that there is no fourth topic (35d790e) | The dozen | 7.3 (6.8 to 8.2) | 7.1 (6.5 to 7.5) |
| That, and hex without a copy (3a39f5c) | Realistic, lz4 | 13.2 (13.0 to 13.7) | 12.1 (11.3 to 13.3) |

The first four rows are three runs of 18 bundles, and the others five of 24. The digits show no gain: they were 2.7% of
the profile before, which is below the noise.

## Wrong guesses

- I expected the missing predicates to explain the whole regression. They were worth about a tenth.
- The allocator's 4% looked like a cost for each row. It is misses of the cache in free lists, in calls on a few hundred
  rows: memory limits a window to about 20,000 source rows, so a selective route gets few. Holding thin routes back
  until they have a full batch would save an estimated 4% to 6%, and was not built.
