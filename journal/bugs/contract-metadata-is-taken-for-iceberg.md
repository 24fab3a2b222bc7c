# A contract's metadata was taken for Iceberg's

**Found by:** An independent test of the fixes of lakes.

**How it showed:** Plain Parquet in a Solidity project was refused.

**Cause:** Only the name `*.metadata.json` was looked at.

**Fix:** JSON without a `format-version` does not count.

**Test:** `a_contracts_metadata_makes_no_iceberg_table`

**Cost:** None.
