# A large lookup's files could share rows

**Found by:** An independent test of the known issues.

**How it showed:** Daily prices each ended with the next day's first minute. With over a million rows they were imported, and a join doubled that minute.

**Cause:** Only the first rows of each file were compared.

**Fix:** All rows are, in passes.

**Test:** `the_files_of_a_large_lookup_may_not_share_their_last_and_first_rows`.

**Cost:** A lookup of several files is read once for each 3 million rows, so the time grows with the square of its size.
