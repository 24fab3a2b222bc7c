# A mirror misjudged entries that it could not see or had not written

**Found by:** An independent test of lakes and CSV.

**How it showed:** One unloadable entry stopped a namespace, a hidden one lost its files, a backup's trial set the original's back, and so did a late request.

**Cause:** Entries were listed all or not at all, any with our bucket's name was ours, and none was looked at again until the next change.

**Fix:** Each is judged alone, and is ours only if our store has had its generation. A name that is taken holds back collection. Passes repeat after an unanswered request or a takeover.

**Test:** `a_rest_catalog_is_kept_current_and_nothing_that_it_names_is_collected`.

**Cost:** A pass every five seconds for ten minutes then. An entry that is newer than a restored bucket must be deleted by hand.
