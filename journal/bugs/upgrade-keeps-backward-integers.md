# An upgrade kept ClickHouse's integers backwards

Found by an independent test of the operator's tools. After the upgrade, a run over a source of 0.1.0 still read them
backwards.

**Cause.** Only an import asked who wrote a file.

**Fix.** Files of format 1 are marked as unchecked. A reader that meets such a column of ClickHouse's in one fails, and
says to import it again.

**Test.** `what_format_1_imported_is_not_trusted` and `an_unchecked_file_gives_no_column_that_may_be_backwards`. Seen to
fail with the fix switched off.

**Cost.** Hashes in such files need that import too. A source that 0.2.0 appended to has no mark.
