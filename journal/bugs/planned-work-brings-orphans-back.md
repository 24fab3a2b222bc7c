# Work that was planned before a reorg brought its orphans back

Found by independent tests of refresh and of the documented limits. A copy of an old table was still being checked when
its target was refreshed, and then overwrote the new fork. An earlier refresh wrote rows that a reorg or a `restore` had
taken, after a later refresh had found nothing to do.

**Cause.** Retractions were judged only at the submit. A remake's open looked at its own table, and not at its inputs.

**Fix.** A run records the version of its table that its check saw. A swap over later rows fails if those have followed
a retraction that its own input has not. An import records its last version that did more than add files. A remake that
pinned an earlier one, or rows that a table between has replaced since, is outdated, and its refresh pins again.

**Tests.** `imports/retractions/races.rs`.
