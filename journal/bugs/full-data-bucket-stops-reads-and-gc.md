# A full data bucket stopped reads, `drop` and `gc`

- **Found by:** An independent test of the operator's tools.
- **How it showed:** With a MinIO quota reached, one change hung the catalog, and nothing could free the bucket.
- **Cause:** Each change waited for its mark in the data bucket, and every request waited behind it.
- **Fix:** A change waits 5 s at most. Later ones go on unmarked, and the last is marked once the bucket takes it.
- **Test:** `anchors::changes_go_on_while_the_data_bucket_is_full_or_down_and_are_marked_later`, and
  `a_fence_is_found_though_unmarked_changes_have_passed_its_number`. Both failed before the fix.
- **Cost:** If the state loses changes that are still unmarked, with every node stopped, that is not noticed. A takeover
  still waits for the data bucket. See [restores](../restores.md).
