# Logs were doubled if their key was spelt otherwise

**Found by:** An independent test of imports.

**How it showed:** An append overlapped the source. Its transaction hashes lacked `0x`, or were in capitals, or null. It was accepted.

**Cause:** Keys were compared as bytes, and a null differed from every value.

**Fix:** Text is compared without `0x` and case. A column that has a null where indexes repeat is left out of the key.

**Test:** `another_spelling_or_a_null_in_a_logs_key_hides_no_copy`.

**Cost:** Where indexes repeat, the key's other columns are read once more.
