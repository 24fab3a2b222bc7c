# Iceberg metadata named the old bucket

- **Found by:** An independent test of the operator's tools.
- **How it showed:** After a restore under another name, no Iceberg reader could read a table.
- **Cause:** A document's location was never compared with the bucket.
- **Fix:** One from another bucket is written anew.
- **Test:** `metadata_is_written_anew_in_a_bucket_of_another_name` in the catalog's `server`. It fails with the fix
  switched off.
- **Cost:** Sources must still be imported again.
