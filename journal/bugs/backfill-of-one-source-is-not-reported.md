# A backfill of one source was not reported

- **Found by:** An independent test of refresh.
- **How it showed:** One arm of a union got its earlier history. The refresh left it out, and did not say so.
- **Cause:** Only blocks beyond the end of some source were reported as waiting for it.
- **Fix:** So are those before its start. They are not due, or the backfill of either side of a join would stop the daily job.
- **Test:** `earlier_blocks_that_only_one_source_has_are_reported_until_all_have_them`
- **Cost:** None.
