# Frozen bundles kept a mark from their table

Found by an independent test of upgrades, before the release.

**How it showed.** A Trino table of 0.8.0 over a pruned import never got `bigint` on its rank, so readers rounded their divisions in new blocks too.

**Cause.** Frozen bundles are never made again, and their maker's lack of a mark counted as its word.

**Fix.** A maker of an older meaning takes the marks that this release gives the same function. One in Trino's dialect takes any `bigint`, since the model may have been edited since its bundles froze.

**Test.** `frozen_bundles_take_the_marks_that_their_function_now_gives`.

**Cost.** A record is read for each maker, when a run ends whose marks the table lacks.
