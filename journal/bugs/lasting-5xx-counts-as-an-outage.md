# A file that got a 5xx for good counted as an outage

**Found by:** A reading of the fix for denied files.

**How it showed:** A run or a diff waited for the file without end.

**Cause:** Only a 404 was compared with the store's answers for other objects.

**Fix:** `rebundle_s3::get` goes on asking while the store gives another object of the bucket. After 100 s the file counts as denied,
so its bundle fails, names it and can be resumed. Throttling never counts, since it can be of one prefix.

**Test:** `a_file_that_gets_a_5xx_for_good_is_given_up_on_but_not_in_an_outage_or_for_throttling`.

**Cost:** An outage of only some files looks the same. If it outlasts a bundle's three tries, about six minutes, the run needs a `resume`.
