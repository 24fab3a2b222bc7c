# An exported empty bundle became a gap

Found by an independent test of the clients. A table of a rare event was exported and imported. Its bundles without rows
had become gaps, so every run over the copy was refused.

**Cause.** Each file was named for its own bundles, and an empty bundle has no file.

**Fix.** A file's name also takes in the empty bundles after it, and those before it if no file precedes them.

**Test.** `an_export_keeps_bundles_that_have_no_rows`. Seen to fail without the fix.

**Cost.** None. Empty bundles that touch no file, or that the table is unsure of, still become gaps.
