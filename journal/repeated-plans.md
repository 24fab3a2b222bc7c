# Plans that are computed twice

**Problem.** Each use of a `WITH` is computed anew. If it picks among ties or adds doubles, the uses can differ.

| Option | For | Against |
|---|---|---|
| Compute it once, as a stage | Covers every function | A `SOURCE` has no stages, and a tie by hash needs an exchange there |
| Refuse it | Simple | Such SQL is ordinary |
| Make its rows follow from its input's values | The same in `query`, bundles, sides and stages | Each function needs a rule |

**Choice.** The last, in `crates/sql/src/exact/repeats.rs`. The others were not built, and nothing was timed.
Ties are broken only by columns that the query uses, so that no more are read.

Sums are integers of any length times a power of two. Shewchuk's expansions came first, but [overflow](bugs/with-read-twice-has-other-statistics.md).

**Without a rule:** approximate percentiles with weights, a computed fraction or a window, and a window's `nth_value` or list among the peers of a `RANGE` or `GROUPS` frame that moves.
