# A sound copy of an old upload is still called damaged

**Found by:** An independent test of restores and upgrades.

**How it showed:** An upload of 0.2.0's was damaged at the upgrade. With a sound copy in its place, runs went on failing.

**Cause:** `make_up` in `checksums.rs` records an inverted footer checksum, which the sound copy fails too.

**Fix:** None yet. Record that the file has no checksums yet, and make them once it matches the digest in its name.

**Test:** `known_issue_a_sound_copy_of_an_upload_that_was_damaged_at_the_upgrade_is_taken`, expected to fail.

**Cost:** None.
