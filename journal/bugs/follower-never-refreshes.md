# A follower never refreshed beside a quick exporter

**Found by:** An independent test of feeds.

**How it showed:** While a file came during each import, the tables below stood still.

**Cause:** It refreshed only after a look that imported nothing.

**Fix:** It does so after every look.

**Test:** `a_follower_refreshes_while_it_still_has_files_to_import`.

**Cost:** A request or two after each import.
