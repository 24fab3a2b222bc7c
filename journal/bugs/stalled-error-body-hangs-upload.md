# An error that stalled hung an upload for an hour

- **Found by:** An independent test of the store.
- **How it showed:** The store's error reply stopped after its headers, and the run made no progress.
- **Cause:** The body of an error was read outside the request's deadline.
- **Fix:** A request has not been answered until all of its error has come.
- **Test:** `a_stopping_store_and_an_error_that_stalls_only_delay_an_upload`.
- **Cost:** None.
