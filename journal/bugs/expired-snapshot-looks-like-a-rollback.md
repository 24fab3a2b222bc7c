# An expired Iceberg snapshot looked like a rollback

Found by a review of the known issues.

**How it showed.** `--only '*.parquet'` refused a table that was only appended to, once a snapshot between a tag and the current one had expired.

**Cause.** Each metadata file had to show by itself that its current snapshot descends from all its others.

**Fix.** Parents are gathered from all metadata files, of which the earlier ones still have the expired snapshot.

**Test.** `earlier_metadata_shows_what_an_expired_snapshot_descended_from`.

**Cost.** If those files were deleted too, nothing tells it from a replaced table, and it is still refused.
