# `verify` passed a lost manifest

- **Found by:** An independent test of the operator's tools.
- **How it showed:** No Iceberg reader could read the table, and later runs did not mend it.
- **Cause:** `verify` read only data files, and new metadata reuses old manifests unread.
- **Fix:** `verify` has the catalog read every list and manifest, and write them all anew from its state if one is
  missing, has another length or cannot be parsed.
- **Test:** `lost_files::verify_has_lost_or_damaged_iceberg_metadata_written_anew`. It fails with the fix switched off.
- **Cost:** `verify` takes longer. Avro has no checksum, so damage that still parses is not found.
