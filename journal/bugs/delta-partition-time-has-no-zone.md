# A Delta partition's time was always read as UTC

The rule that is described here has been replaced by that of [csv-types.md](../csv-types.md).

**Found by:** An independent test of lake imports.

**How it showed:** Noon in UTC, which a writer in Paris logs as `14:00:00`, was read as 14:00 in UTC.

**Cause:** The log has a partition's time in its writer's zone, and does not name that.

**Fix:** The zone is taken from the file's footer. Spark's source shows that it writes `org.apache.spark.timeZone` there if a
rebase mode is `LEGACY`. A zone that cannot be read is refused. The test's footers are made with pyarrow: Spark was not run.

**Test:** `a_delta_partitions_time_is_in_the_zone_that_its_file_records`

**Cost:** None. Other files are the same bytes in any zone, and refusing them would refuse every such table that was written in
UTC: `known_issue_a_delta_partitions_time_is_read_in_its_writers_zone`.
