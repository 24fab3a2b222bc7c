# A signed file made an unsigned source unreadable

Found by an independent test of imports. A file with an int64 `nonce` was appended to uint64 ones. The old files could
no longer be read.

**Cause.** The common type is int64, and nothing looked at the values.

**Fix.** Each column whose common type may not hold its values is read at import, in kept files too, and refused if one
does not fit. That covers finer timestamps as well.

**Test.** `files_that_would_be_unreadable_or_null_beside_others_are_refused`. It fails on 0.2.0.

**Cost.** Those columns are read once.
