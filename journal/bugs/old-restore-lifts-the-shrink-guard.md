# A restore under 0.6.0 let a reorg lift the shrink guard

**Found by:** An independent test of upgrades and recovery.

**How it showed:** A `restore` had gone one import too far back. After the upgrade and a reorg of ten blocks, a refresh left 10 of 2,000 rows.

**Cause:** 0.6.0 did not count such a restore [as a replacement](reorg-lifts-the-shrink-guard.md).

**Fix:** A migration does, where the last replacement is missing from the name's log and marks no bundle.

**Test:** `a_restore_of_format_6_counts_as_a_replacement_if_it_undid_one`.

**Cost:** A table that was made between that restore and the upgrade is judged as if the source had been replaced since. If a reorg takes nine tenths of its rows before its next refresh, that needs `--allow-shrink`.
