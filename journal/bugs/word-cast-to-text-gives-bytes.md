# A list of numbers cast to text gave their bytes

**Found by:** An independent test of SQL.

**How it showed:** `e.ids::TEXT[]` stored 32 raw bytes for each number.

**Cause:** Only a plain word was converted, and maps and `arrays_zip` dropped a number's type.

**Fix:** Types are followed through maps and zipped lists. A cast of a list or a struct of numbers to text is refused.

**Test:** `no_cast_takes_bytes_for_text_or_text_for_bytes`. It failed on the code before the fix.

**Cost:** None.
