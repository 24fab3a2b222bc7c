# `--downstream` left out each table whose source was lost

**Found by:** An independent test of the daily job.

**How it showed:** After a drop, a restore or a cycle, the daily job exited 0 and never named the tables below.

**Cause:** It followed only the sources that it could find.

**Fix:** A blocked table is below all that its runs recorded as read, through any tables.

**Test:** `the_daily_job_reports_a_table_whose_source_is_lost`.

**Cost:** The daily job exits 1 until such a table is mended or dropped.
