# Importing again kept a damaged upload

Found by an independent test of the operator's tools. It exited 0, and mended nothing.

**Cause.** An object with the registered ETag was trusted, and damage on a disk leaves that as it was.

**Fix.** The object is read, and the file is sent again if it differs.

**Test.** `importing_again_mends_a_lost_or_damaged_upload`. This case was not seen to fail without the fix, but the
original reproduction, which fails on 0.2.0, now passes.

**Cost.** Importing again downloads each unchanged upload.
