# A diff left memos for good

**Found by:** An independent test of the cluster.

**How it showed:** A diff that joined a lookup left an object for each bundle.

**Cause:** Memos go when their table is purged, and a diff's never exists.

**Fix:** A diff's plan says what it is, and its tasks write none.

**Test:** `a_diff_leaves_nothing_in_the_store`.

**Cost:** Those of earlier diffs stay.
