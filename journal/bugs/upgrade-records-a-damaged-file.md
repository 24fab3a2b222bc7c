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

**What that left:** files whose ETag is no plain hash. We also listed lookups, which have no census to show their age. That was wrong: they came with 0.6.0, which
records checksums, and no release lets a source become one.

- An upload in parts is hashed in each usual size of parts that fits its count. A match is a proof, though the size was a guess. A mismatch proves nothing.
- A run refuses a file without a proof until `declare --intact`. Queries and exports still read it. Refusing at the submit was weighed, but only a GET shows that an ETag is
  KMS's, and an unfinished run never passes a submit again. So the catalog marks the files in a run's listing, and the reader decides.
- Importing a marked file again, before it had checksums, took away its mark. It now keeps it.
- A target's file of 0.2.0 has CRCs for its pages and none for its footer. Each process now compares it once with its committed checksum.

The test is `a_run_reads_an_old_file_only_on_a_proof_or_the_users_word`. The cost is one declaration for each such import on a store under KMS, though most were never at risk.
