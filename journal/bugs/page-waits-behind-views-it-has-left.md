# The web page waited behind views that it had left

- **Found by:** An independent test of the bounded lines of reads.
- **How it showed:** While `/stale` and `/freshness` were slow, the sixth table that a user clicked took 59 s to show.
- **Cause:** Those requests may last 60 s, and leaving a view forgot them without ending them. They took all six of the browser's connections.
- **Fix:** Leaving a view aborts them, which also frees their places in the catalog's line.
- **Test:** `web::states::a_view_that_is_left_gives_up_its_slow_questions`.
- **Cost:** None.
