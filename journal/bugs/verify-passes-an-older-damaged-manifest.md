# `verify` passed a damaged manifest of 0.2.0

**Found by:** An independent test of the operator's tools.

**How it showed:** One bit was flipped in an Iceberg manifest. pyiceberg left out a bundle, and `verify` exited 0.

**Cause:** A file without a checksum in its name passed if it had its length and could be parsed.

**Fix:** Such metadata's integrity is unknown, so `verify` writes it anew, with checksums.

**Test:** `verify_writes_iceberg_metadata_anew_once_if_it_has_no_checksums`.

**Cost:** None.
