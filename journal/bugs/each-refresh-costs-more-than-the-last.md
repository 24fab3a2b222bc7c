# Each refresh cost more than the last

- **Found by:** An independent test of crowds.
- **How it showed:** After 350 refreshes of four small tables, one took the catalog 5.6 times the CPU time of the first ones. Each table's `metadata.json` grew by 750 bytes with every refresh, and was written whole.
- **Cause:** Each refresh is a run of its own. Every plan, check and open read and decoded several records for each run that has rows in a table, and merged their imports in quadratic time. Each run had a snapshot and a tag.
- **Fix:** The catalog keeps those records decoded, and merges in place. Only the latest refreshes and the last of each hour keep a snapshot. [The design](../cost-of-many-refreshes.md) has the figures.
- **Still open:** The work in memory still grows with each refresh that has added a bundle. After a year, a refresh takes the catalog about twice its first CPU time. `known_issue_a_refresh_looks_at_kept_records_of_each_earlier_one` shows it.
- **Test:** The others of `refreshes::` in `catalog-core`, `cached::tests`, and `iceberg_catalog::many_refreshes_leave_few_snapshots_and_a_users_run_keeps_its_tag_and_its_undo`.
- **Cost:** Up to about 256 MiB of the catalog's memory, and the tags of a follower's older runs.
