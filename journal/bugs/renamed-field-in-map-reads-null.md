# A renamed field inside a map read as null

Found by an independent test of SQL. A field was `gasUsed` in old files and `gas_used` in new ones, and the import was
accepted.

**Cause.** The search for renamed fields did not look into maps.

**Fix.** It does.

**Test.** `files_that_would_be_unreadable_or_null_beside_others_are_refused`. On 0.2.0 it already fails at an earlier
case than this one.

**Cost.** None.
