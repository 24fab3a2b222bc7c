# A large filter refused an import

**Found by:** An independent test of the filters that are made in an import's own pass, before those were released.

**How it showed:** A file of 144 MiB, with 80 million rows and 250,000 addresses in each row group, was refused: "checking the files
took more than 512.0 MiB of memory". 0.8.0 imports it.

**Cause:** A filter had a bound for each row group, but none for the file, and its end copied it twice. That used to kill only a
process in the background, again and again. It now killed the examination.

**Fix:** Once a filter has 16 MiB, later row groups keep only the columns that have few values. The others say "may be there".
That bounds the filters of the background too.

**Test:** `the_filter_of_a_long_file_of_many_addresses_is_bounded_and_hides_none`.

**Cost:** Runs skip fewer of the later row groups in a file that has over four million keys.
