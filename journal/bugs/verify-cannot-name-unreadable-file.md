# `verify` could not name a file that the store had lost

- **Found by:** An independent test of the store.
- **How it showed:** MinIO showed a file and could not give it. `verify` blamed the store, and named no bundle.
- **Cause:** Every failed read counted as an outage, and ended the check.
- **Fix:** A read goes on from where it broke off. A file that fails three times, while the table's version hint can be
  read after each, is damaged.
- **Test:** `verify_names_a_file_that_cannot_be_read_but_blames_no_file_for_an_outage`.
  Seen to fail without the fix.
- **Cost:** Such a file takes about 90 s to name.
