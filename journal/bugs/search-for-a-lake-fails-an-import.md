# The search for a lake's log failed a plain import

**Found by:** An independent test of the change that added the search, beside 0.8.0.

**How it showed:** A folder of over 16 partitions with a hidden link to itself exited 4, as in an outage. No release had this.

**Cause:** The search lists hidden folders too, and took a failed walk for the store's fault.

**Fix:** After any failure of that listing, each folder is asked by itself.

**Test:** `a_hidden_folder_that_cannot_be_walked_is_no_outage`.

**Cost:** None.
