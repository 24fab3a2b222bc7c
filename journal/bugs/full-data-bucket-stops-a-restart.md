# No node could take over a full data bucket

**Found by:** An independent test of recorded bugs.

**How it showed:** After a restart, nobody could run the `drop` and `gc` that would free it.

**Cause:** A start tried writes there, and a takeover fenced its predecessor there.

**Fix:** Once the store says that it is full, those writes go on in the background. The node still holds its state against the
marks. It makes none of its own, and so confirms only what frees the bucket, until the writes are done.

**Test:** `nodes_take_over_a_full_data_bucket_to_free_it_and_confirm_nothing_else`.

**Cost:** A copy of the state could then start beside the original, which was [fixed later](copy-on-a-full-bucket-deletes-live-files.md).
