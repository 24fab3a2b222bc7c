# An append did not send a lost upload again

Found by an independent test of the operator's tools. Appending the file again exited 0, and the source stayed
unreadable.

**Cause.** A local file was passed over if the listing had its digest.

**Fix.** Its object is read first. If that is lost or damaged, the file takes its place in the listing.

**Test.** `importing_again_mends_a_lost_or_damaged_upload`. This case was not seen to fail without the fix, but the
original reproduction, which fails on 0.2.0, now passes.

**Cost.** An append downloads the uploads of the files that it passes over.
