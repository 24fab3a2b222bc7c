# An append did not send a lost upload again

Found by an independent test of the operator's tools. Appending the file again exited 0, and the source stayed
unreadable.

**Cause.** A local file was passed over if the listing had its digest.

**Fix.** Its object is read first. If that is lost or damaged, the file takes its place in the listing.

**Test.** `importing_again_mends_a_lost_or_damaged_upload`.

**Cost.** An append downloads the uploads of the files that it passes over.
