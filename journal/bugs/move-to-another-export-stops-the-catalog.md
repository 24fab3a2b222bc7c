# A move to another whole export held the catalog's loop

- **Found by:** An independent stress test.
- **How it showed:** One rerun of 60 bundles kept every other user's run from starting for minutes.
- **Cause:** Two imports of 42,000 bundles were compared in the loop, once for each run that had written the target.
- **Fix:** Those runs' stamps are merged, so each census is compared once, in a long read. The new import is not read where the old had no rows.
- **Tests:** None in the suite yet. The case that showed it was repeated on the real programs, and passes.
- **Cost:** Such an open waits for that read.
