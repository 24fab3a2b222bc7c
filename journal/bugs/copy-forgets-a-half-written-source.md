# A copy forgot that its source was half written

- **Found by:** An independent review of [an earlier fix](half-written-latest-rows-are-totalled-or-published.md).
- **How it showed:** A copy was made while its source had doubled keys. Once that source was refreshed, the copy was published with them.
- **Cause:** A table inherited only the gaps that its source had at present.
- **Fix:** A run records its sources' gaps as it opens. Those bundles are its own gap while they are stale or missing.
- **Test:** `a_copy_of_half_written_rows_is_not_published_once_its_source_is_mended`.
- **Cost:** An open looks for gaps in each source whose rows move.
