# An outage of one run's prices held every slot

**Found by:** An independent test of shared scans.

**How it showed:** A small run that read nothing from the failed store waited a minute or more.

**Cause:** A splittable task was only ever cut, and one that waits in the middle of a step does not end for a cut.

**Fix:** A task that has stood still for 5 s is revoked for a run that has no slot. Its worker replaces a slot that does not stop. Only the oldest such task keeps the limit of two revocations, so that a slow function still ends.

**Test:** `a_run_whose_tasks_are_stuck_keeps_no_other_from_a_slot_in_its_scan_or_outside`, `stuck_tasks_give_way_however_often_they_have_and_the_oldest_is_left_to_end`.

**Cost:** A task that is merely long over one step can lose its work since its last result.
