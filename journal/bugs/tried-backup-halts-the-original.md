# A backup that is tried on a spare store halts the original

**Found by:** An independent test of restores and upgrades.

**How it showed:** The spare's buckets had the same names, and the nodes the same `notes_dir`. Back on the untouched store
they halted, and an analyst who was revoked only in the trial stayed revoked.

**Cause:** `Notes::open` tells histories apart by bucket names only, and `exchange` in `traces.rs` copies the trial's
revocations into the real data bucket.

**Fix:** None yet. Have a trial give its copy a new identity. Adding the endpoint to the folder's name would lose the notes
whenever the store moves, as [a new bucket name does](restore-into-new-buckets-revives-analyst.md).

**Test:** `known_issue_a_backup_that_is_tried_on_a_spare_store_leaves_the_original_alone`, expected to fail.

**Cost:** None.
