# No node could take over a full data bucket

**Found by:** An independent test of recorded bugs.

**How it showed:** After a restart, nobody could run the `drop` and `gc` that would free it.

**Cause:** A start tried writes there, and a takeover fenced its predecessor there.

**Fix:** Once the store says that it is full, those writes go on in the background. The node still holds its state against the
marks. It makes none of its own, and so confirms only what frees the bucket, until the writes are done.

**Test:** `nodes_take_over_a_full_data_bucket_to_free_it_and_confirm_nothing_else`.

**Cost:** While the bucket is full, a copy of the state that lacks no marked change can start beside the original.

**Open:** `a_state_that_was_moved_takes_over_a_full_data_bucket` and
`known_issue_a_copy_does_not_start_beside_its_original_on_a_full_data_bucket` give the new node the same settings and the same bytes in
both buckets. Only the data bucket is shared, and it takes no write. A knock could delete one of some objects that were stored in
advance, but each restart would use one up. That would narrow it, and was not built.
