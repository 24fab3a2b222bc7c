# The upgrade to 0.8.0 left two meanings in one table

Found by an independent test of upgrades.

**How it showed.** `word % power(2, 128)` was 0 in the bundles of 0.7.0 and 900 in those of the next refresh, which exited 0. `stale` listed nothing.

**Cause.** 0.8.0 changed values, and kept meaning 6.

**Fix.** Each dialect has a meaning, and a recipe records its dialect. Only 0.8.0 recorded `arms`, so a migration gives those recipes a later meaning:
the present one where that is [proven](../sparing-an-upgrade.md), and then their tables are not computed again. A refresh's step has the `arms` of its origin, not of the release that ran it, so a table of 0.7.0 is computed once more even if 0.8.0 had remade all of it.
An apply takes a model of an older meaning for changed. A unit test names the release, so the next one must choose.

The scheduler's unfinished runs of 0.8.0 keep 6, and so check their committed bundles. That also catches the rows that 0.8.0's shared join tables made wrong.

**Test.** `upgrades::pipeline`, and `each_release_chooses_its_meanings`.

**Cost.** The first refresh with work computes all of each table of 0.7.0 or earlier, and of each without that proof.
