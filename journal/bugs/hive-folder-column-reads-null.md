# A column in a folder's name read as null

Found by an independent test of the clients. Some files had `chain` as a column, and others only as `chain=base`
in their path. It read as null there.

**Cause.** Folders' names never become columns, and a missing column is null.

**Fix.** That mixture is refused without `--allow-missing-columns`. Where no file has the column, a function that names
it fails, as before.

**Test.** `files_that_would_be_unreadable_or_null_beside_others_are_refused`. On 0.2.0 it already fails at an earlier
case than this one.

**Cost.** None.
