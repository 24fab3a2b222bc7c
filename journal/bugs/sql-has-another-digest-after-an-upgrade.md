# Some SQL has another digest after an upgrade (partly open)

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** SQL that joins by a hash alone was run by 0.1.0 or 0.2.0. Its `redo` applied it twice, after another run of the same text.

**Cause:** The check of hashes is part of a digest, and those releases did not set it. A redo was compared with other runs by only one of its two digests.

**Fix:** It is compared by its own and by its origin's.

**What is left:** A plain run of that SQL has no origin, so the blocks that keep its old meaning get no mark. The scheduler would have to name both
digests of every SQL run, and the catalog keep them. That was not tried.

**Test:** `a_redo_knows_its_function_by_its_own_digest_and_by_its_origins`, which failed without the fix, and
`known_issue_sql_that_has_another_digest_now_marks_the_blocks_with_its_old_meaning`.

**Cost:** None.
