# An evicted cache file killed the slot that read it

**Found by:** An independent test of the cluster's limits.

**How it showed:** A function that wrote no file failed for having taken half of the scratch disk.

**Cause:** The slot kept the evicted file open and went on filling it. The watchdog counted every open file without a name as the function's.

**Fix:** A scan closes a cache file that has lost its name. The watchdog leaves out the cache's files.

**Test:** `a_file_that_is_evicted_during_its_scan_is_let_go_and_takes_no_more_room`, `an_evicted_file_of_the_cache_is_not_its_readers`.

**Cost:** One `fstat` for each read or write of the cache.
