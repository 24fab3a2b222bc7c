# A listing on a slow local disk lost files

**Found by:** An independent test of the [fix for slow listings](slow-page-of-a-listing-fails-a-collection.md), before it was released.

**How it showed:** A sound Delta table with 1,500 commits was refused with "it lacks the commit of version 4", when one `statx` of its log stalled.

**Cause:** A late listing goes on from its last key. A local folder is not listed in the order of its keys, so the smaller ones that were still to come were lost.
The search for the logs of partitioned tables listed local folders in the same way, and by reading could have missed a log.

**Fix:** Only a bucket's listing goes on from a key.

**Test:** `each_file_on_a_disk_that_stalls_is_listed_once`

**Cost:** None.
