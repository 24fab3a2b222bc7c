# Travel by time passed over unlisted refreshes

- **Found by:** An independent test of the change that keeps [only some refreshes' snapshots](../cost-of-many-refreshes.md).
- **How it showed:** After 32 more refreshes, pyiceberg's travel to the time of one gave the rows from before it, with no error. They were those that a reorg had orphaned. 0.8.0 gave the right ones.
- **Cause:** The snapshot log named only the listed snapshots, so it said that the one before a gap had been current all through it.
- **Fix:** The log keeps the first entry of each gap. It names a snapshot that is not listed, so a reader finds none. Iceberg's own expiry cuts off the log before a gap instead, which would also end travel to users' runs and to whole hours.
- **Test:** `iceberg_catalog::travel_to_the_time_of_an_unlisted_refresh_finds_no_other_snapshot`.
- **Cost:** One entry an hour. Only pyiceberg has read such a log. Gaps are carried from one document to the next, so metadata that is written anew after damage lacks the earlier ones. A reader that ignores the log still gets the older rows.
