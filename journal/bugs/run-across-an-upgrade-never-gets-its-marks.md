# A run across the upgrade never got its marks

Found by an independent test of upgrades, before the release.

**How it showed.** A Trino refresh of a rank was unfinished at the upgrade. After every later refresh, a reader's `place / 2` still rounded.

**Cause.** Its recheck gave it the present meaning, but its columns stayed as 0.8.0 had typed them. A column has a mark only while all its bundles' makers give it.

**Fix.** It gets [a meaning between the two releases'](../sparing-an-upgrade.md#runs-across-the-upgrade).

**Test.** `a_trino_refresh_across_the_upgrade_leaves_no_bundle_without_marks`. A test of the catalog had pinned that such a run counts as present, and now expects its blocks to be listed.

**Cost.** Its bundles are computed once more, unless its function is spared.
