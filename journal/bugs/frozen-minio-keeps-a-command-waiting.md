# A frozen MinIO process kept a finished run's command waiting

**Found by:** An independent test of the cluster's limits.

**How it showed:** The run was done, and its command exited 4 after `--give-up-after`. `table` never answered.

**Cause:** MinIO then answers each read after 30 s, just as the client hung up. Describing a table also took more reads in a row than a request has time for.

**Fix:** Every read may be silent for 40 s. The catalog remembers each table's last generation of metadata, and answers with that if the store has not within 2 s. It no longer reads a generation first that it knows to be behind.

**Test:** `any_read_outwaits_a_store_that_first_waits_30_seconds_for_one_of_its_machines`, `a_table_is_described_while_reads_of_its_metadata_hang`.

**Cost:** A silent read is given up 10 s later. A load through the Iceberg API still waits for its reads.
