# An upgrade recorded a damaged file as sound

What this says of imports is replaced by [An import keeps its rows](../import-keeps-its-rows.md).

**Found by:** An independent reading of the known issues.

**How it showed:** A bit flipped in a file that 0.2.0 had imported in place. A run committed the wrong value.

**Cause:** That release recorded only the ETag, and nothing compared the bytes with it.

**Fix:** Until such a file has checksums, each process compares it once with its ETag, if that is an MD5 or the stand-in's hash. A
damaged one gets none.

**Test:** `a_damaged_file_that_format_2_imported_in_place_gets_no_checksums`.

**Cost:** Such files are read once more. On a store whose ETags of 32 digits are no hashes, though it reports no encryption, they
have to be imported again.

**Left:** Under KMS an ETag is no hash, so the damaged file is the same bytes and records as one that was written with that value.
That of an upload in parts depends on their sizes. S3 could be asked for those, but `object_store` has no such request, and a guessed size that
does not fit proves no damage. If 0.3.0 to 0.6.0 made the upgrade, the file has checksums of its damaged bytes, and no record says that it is of 0.2.0.
Every older file in place would have to be read again. Neither is done, and the second has the test
`known_issue_damage_that_an_earlier_upgrade_recorded_as_sound_is_found`.
