# Some SQL has another digest after an upgrade (partly open)

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** SQL that joins by a hash alone was run by 0.1.0 or 0.2.0. Its `redo` applied it twice, after another run of the same text.

**Cause:** The check of hashes is part of a digest, and those releases did not set it. A redo was compared with other runs by only one of its two digests.

**Fix:** SQL with a lock also has a hash without it, and runs match on any hash.

**Test:** `sql_that_has_a_lock_now_marks_the_blocks_with_its_old_meaning`.
