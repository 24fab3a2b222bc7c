# A stopping MinIO node halted a starting catalog

- **Found by:** An independent test of the store.
- **How it showed:** MinIO answered one request with 499 as it stopped, and the catalog exited 78.
- **Cause:** Every 4xx that was not listed counted as a lasting refusal.
- **Fix:** The lasting refusals are listed, and every other answer is tried again.
- **Test:** `once::a_stopping_store_and_an_error_that_stalls_only_delay_an_upload`. It was not run without the fix. The
  first script passes.
- **Cost:** A refusal that is not on the list makes a node wait, with a warning, where it halted.
