# `verify` passed lost or changed Iceberg metadata

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A document, the version hint or the whole folder was lost, or a bit had flipped. `verify` exited 0,
  and the location stayed unreadable.
- **Cause:** It mended only what a readable document named and did not parse. Nothing had a checksum.
- **Fix:** A document holds its checksum, and a manifest or list has its own in its name. `verify` writes the metadata
  anew unless the hint names a sound document.
- **Test:** `verify_has_lost_or_damaged_iceberg_metadata_written_anew`.
  Seen to fail without the fix.
- **Cost:** Metadata that an earlier release wrote is only parsed, for as long as it is in use.
