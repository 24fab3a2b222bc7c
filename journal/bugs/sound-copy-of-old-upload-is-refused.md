# A sound copy of an older upload was refused, and an unreadable one was never checked

**Found by:** An independent test of restores and upgrades.

**How it showed:** An upload of 0.2.0 was damaged at the upgrade. Runs went on failing after a sound copy had taken its place. One that
could not be read at all just then was later read with no check.

**Cause:** The survey recorded a checksum that no copy has for the first, and nothing for the second.

**Fix:** It records nothing for either. A reader compares an upload that has no checksums with the digest in its key. The catalog
leaves out the false checksums that 0.3.0 recorded, and adds true ones once it can.

**Test:** `an_older_upload_is_refused_while_it_is_damaged_and_a_sound_copy_is_taken`, which replaces an expected failure.

**Cost:** Each process reads such an upload whole once, until it has its checksums.
