# A window that 0.7.0 wrote could not be repaired

Found by an independent test of upgrades.

**How it showed.** The repair that `verify` printed for a running balance failed each time: "another release cut this function into other stages".

**Cause.** A repair took the stages from the old run's record.

**Fix.** Its submit has the function cut anew. The digests still decide whether the rows are the same.

**Test.** `a_window_that_an_earlier_release_cut_into_other_stages_is_repaired`.

**Cost.** One planning in the scheduler's slot for each such repair.
