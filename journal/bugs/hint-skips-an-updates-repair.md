# A refusal's hint skipped an update's repair

**Found by:** An independent test of the fixes to repairs. 0.4.0 has it too.

**How it showed:** After the first repair of a bundle with two updates, a `redo` of the first update was refused, and the hint named the
second one's repair. That gave 7 for 56, with no mark.

**Cause:** The redo's own update was left out before the hint was chosen.

**Fix:** The hint is chosen from all of them.

**Test:** `the_updates_of_a_bundle_that_was_left_half_repaired_are_redone_only_in_their_order`.

**Cost:** None. Repairs that are typed in another order than `verify` prints are still accepted.
