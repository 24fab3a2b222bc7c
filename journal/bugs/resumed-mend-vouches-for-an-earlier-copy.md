# A resumed rerun vouched for a copy that was made before it

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** Under 0.2.0 or 0.3.0, a rerun that mends a hole was cancelled, the table copied, and the rerun resumed. After
the upgrade, a run from the stale copy erased 2,000 of a target's rows. A table that is not stale was also refused as a source, if
its input was rerun unchanged and extended, and the first import had expired.

**Cause:** A run that makes the same rows again leaves their mark alone. `tracing_back.rs` guessed that every finished run after a
reader's newest mark was such a run. For 0.1.0 it also counted runs that were stopped or rolled back.

**Fix:** A later run speaks for a bundle only if its job there records that it made the same rows. When it did so no longer
matters. What 0.1.0 read is presumed as for `publish`. The runs of 0.4.0 recorded the wrong guess, so they are traced again too.

**Test:** `a_mend_that_was_resumed_does_not_vouch_for_an_earlier_copy`, `what_0_4_0_took_for_sure_is_traced_again`,
`a_rerun_that_changed_nothing_vouches_for_a_copy_also_where_it_added_bundles` and
`a_mend_of_0_1_0_that_was_stopped_vouches_for_no_copy`.

**Cost:** A run's holes have a new field. Tracing reads a job's record for each bundle in which two runs' doubts differ. A table
that 0.4.0 wrongly recorded as unsure stays so until it is made again.
