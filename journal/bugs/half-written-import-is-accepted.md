# A half-written upload was imported

- **Found by:** An independent test of the store.
- **How it showed:** An import's PUT to MinIO was cut off. It exited 0, and its file could not be read once one node of
  four was down.
- **Cause:** The command adopted any object at its key that had the right bytes.
- **Fix:** It takes only an object whose PUT was acknowledged, or that the source already lists. Otherwise it asks for
  another key.
- **Test:** `an_object_whose_reply_was_lost_may_be_lost_too`, and
  `an_import_passes_over_a_key_that_someone_else_filled_and_then_changes_nothing`.
- **Cost:** An import that was interrupted uploads its files again.
