# The upgrade to 0.9.0 left two meanings in one table

Found by independent tests of clients and of upgrades, before the release.

**How it showed.** `to_uint256(coalesce(wei, 0.0))`, pandas' `isin`, and `DISTINCT ON` after a lookup gave one answer in 0.8.0's bundles and another in the next refresh's. The table was fresh, and its lost files could not be repaired.

**Cause.** The migration gave all of 0.8.0's default dialect the present meaning, and later fixes changed that dialect and Python.

**Fix.** Only a function that is [proven](../sparing-an-upgrade.md) to give the same rows gets it. A repair that fails on rows of an older meaning says so.

**Test.** `upgrades::meanings`, and those in `same_rows.rs`.

**Cost.** The first refresh with work computes all of each table in Python, or in SQL without that proof.
