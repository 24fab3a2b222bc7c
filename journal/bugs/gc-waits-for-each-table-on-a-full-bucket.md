# On a full bucket, `gc` waited for each table

**Found by:** An independent test of upgrades and recovery.

**How it showed:** With 40 tables it deleted nothing for 182 s.

**Cause:** Before its sweep it writes each table's metadata, and each write was tried for 30 s.

**Fix:** That step ends once the store says that it is full. A later pass makes up for it.

**Test:** `gc_frees_a_full_data_bucket_without_trying_to_write_each_tables_metadata`.

**Cost:** Until then the metadata lists snapshots that have expired.
