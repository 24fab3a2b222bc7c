# A second MinIO pool broke the fence

- **Found by:** An independent test of the store.
- **How it showed:** A pool was added while the nodes ran. In the next takeover the deposed catalog acknowledged an
  import, which was lost.
- **Cause:** MinIO checks `If-None-Match` in one pool only, and the nodes tried it only at their start.
- **Fix:** Each takeover tries it again before it writes. A writer also [looks for a successor's
  manifest](quorum-error-passes-the-fence.md) before it answers.
- **Test:** `cut_off::a_store_that_has_stopped_excluding_is_refused_before_the_takeover_writes`. It was not run without the fix.
- **Cost:** 24 small PUTs in each takeover. A MinIO with several pools is refused.
- **The script that showed it** imports with no worker, and now needs one. It must also decompress the log's blocks, and then passes.
