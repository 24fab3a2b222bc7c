# An older join does not say which of its sources was sure (open)

**Found by:** The fix for [a doubt that moves](doubt-moves-to-a-joins-other-source.md).

**How it showed:** Only in a test. 0.4.0 had joined a dense source with a sparse one. The dense one was imported with a short hole, its
earlier version expired, and some other source was sure of those blocks. The first rerun erased the table's rows there.

**Cause:** Earlier releases did not record each source's unsure blocks, and an import's own go with its version. 0.1.0 recorded no
version at all.

**Fix:** None. Versions and surveys with the same files are used where they are left. Without them, the records are the same as where
the sparse source was exported anew, and that rerun is sound.

**Test:** `known_issue_an_older_join_keeps_its_rows_from_a_moved_doubt_once_its_imports_have_expired`, expected to fail.

**Cost:** None.
