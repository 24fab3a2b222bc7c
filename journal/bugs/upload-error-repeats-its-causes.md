# An upload's error repeated its causes

- **Found by:** Reading the output of a failed import.
- **How it showed:** The message had "HTTP error:" several times, and each cause twice.
- **Cause:** The store's client quotes a cause in its error, and also gives it as the source. Changing an error's kind added another layer.
- **Fix:** Each cause is told once, and a change of kind adds no layer.
- **Test:** `an_upload_to_a_silent_store_fails_after_a_time_that_grows_with_its_size`.
- **Cost:** None.
