# A repair converted a bundle twice

**Found by:** An independent test of the operator's tools.

**How it showed:** A table was converted and published over its source. The repair that `verify` printed read the
converted rows.

**Cause:** The source's name had come to mean the target, and the check compared names.

**Fix:** A redo is refused if one of its sources is now the table that its run made. A repair
[reads the original](published-copy-cannot-be-repaired.md) instead.

**Test:** `an_update_is_redone_only_where_its_change_is_not_in_the_rows`. It failed on the earlier logic.

**Cost:** None.
