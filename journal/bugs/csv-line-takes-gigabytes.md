# A long line of CSV took gigabytes to refuse

- **Found by:** An independent test of connectors.
- **How it showed:** A line of 200 MB took 4.8 GB.
- **Cause:** Each field took 24 bytes, and fields were counted only once the line had been split.
- **Fix:** Splitting stops at the limit of columns.
- **Test:** `a_line_is_not_split_into_more_fields_than_a_table_may_have`.
