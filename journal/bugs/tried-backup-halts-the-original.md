# A backup that was tried on a spare store halted the original

**Found by:** An independent test of restores and upgrades.

**How it showed:** The spare's buckets had the same names, and the nodes the same `notes_dir`. Back on the untouched store
they halted, and an analyst who was revoked only in the trial stayed revoked.

**Cause:** `Notes::open` tells histories apart by bucket names only, and `exchange` in `traces.rs` copies the trial's
revocations into the real data bucket.

**Fix:** Each address of the data bucket has [notes of its own](../restores.md#whose-notes-count), which begin as a copy.

**Test:** `places::a_backup_that_is_tried_on_a_spare_store_leaves_the_original_alone`.

**Cost:** [A return to a store that the cluster has left](return-to-a-former-store.md) looks like the end of a trial. A node that
first runs this release on the trial knows no other address, and holds the original to the trial's notes.
