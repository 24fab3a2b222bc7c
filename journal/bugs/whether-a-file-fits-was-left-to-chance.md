# Whether a Python file fitted at submit was left to chance

**Found by:** The test suite: `a_query_takes_no_memory_from_the_loading_of_its_file` failed in two of four full runs.

**How it showed:** A file that took 312 MiB was accepted, and one of 296 MiB was then refused.

**Cause:** Only a polling thread judged the load, so a file passed if that was late. The slot's program also counted for as much
of it as was mapped, up to 20 MiB. The failure did not repeat by hand, so which of the two caused it is not known. Huge pages were
a wrong guess: they add only 4 MiB.

**Fix:** A large file is judged once more as its loading ends, and the program counts for a constant.

**Test:** `a_file_that_is_too_large_is_refused_however_soon_its_loading_ends`. The test that failed is unchanged.

**Cost:** One measurement for each load of over 32 MiB.
