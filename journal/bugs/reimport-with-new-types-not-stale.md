# An import under other types made nothing stale

**Found by:** An independent test of tables and undo.

**How it showed:** The same files were imported again with `--little-endian`. A table made from the old values was not
marked.

**Cause:** Only files and the block column were compared.

**Fix:** If a column changes its type or goes, every bundle gets a new mark.

**Test:** `the_same_files_under_other_types_are_other_rows`. It failed on the earlier logic.

**Cost:** An append that widens a type other than an integer also marks the older blocks.
