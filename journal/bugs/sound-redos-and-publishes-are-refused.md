# Some sound redos, repairs and publishes are refused (open)

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A `select *` export cannot be redone once a copy with the same text was published over its source. The
second of two steps by one Python file cannot be redone after a rerun of the first. A copy's repair reads the lost file of
its repaired original, if that has changed in another bundle. A table that once had the name cannot be the one between.

**Cause:** `has_its_change` counts any run of the same text, also one that copies or that replaces another. `Source::table`
decides for all of a run's bundles at once. The first three came with the fix for a function's change in another table, which
stopped changes from being applied twice.

**Fix:** None yet. `run` does each of them.

**Test:** The four tests of `ancestry.rs` from `known_issue_a_plain_copy_is_redone_after_another_was_published` on, other
than that of the partial rerun.

**Cost:** None.
