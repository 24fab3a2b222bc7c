# A reorg of ten blocks let a refresh empty a table

**Found by:** An independent test of histories.

**How it showed:** A refresh that the shrink guard had blocked exited 0 after any `--from-block` of an import that the table reads whole.

**Cause:** One retraction excused every lost row, though an append or a `restore` had taken them.

**Fix:** Once what is read whole has gained any row, a retraction excuses only the share of the input's rows that it took. A `restore` of a replacement counts as a replacement.

**Tests:** `a_reorg_does_not_excuse_what_an_appended_null_takes` and `a_reorg_does_not_excuse_what_a_restore_takes`.

**Cost:** Such a table needs `--allow-shrink` if nine tenths of its rows came from a few orphaned blocks, and the new fork has none like them. That share is read from every census of the import, only when the table would shrink.
