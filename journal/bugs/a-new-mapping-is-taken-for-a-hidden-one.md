# A new mapping was taken for a hidden one

**Found by:** The test suite, in one full run under load.

**How it showed:** A function that mapped one deleted page was killed for 32 MiB of scratch files.

**Cause:** By reading: the watchdog listed open files and then mappings. A file that was mapped in between had no handle in the
list, so its process was charged with all that it had ever written.

**Fix:** A file counts as hidden only if it was mapped both before and after that listing.

**Test:** `a_small_file_that_only_a_mapping_holds_counts_as_small`, which is unchanged. No test forces the race.

**Cost:** None.
