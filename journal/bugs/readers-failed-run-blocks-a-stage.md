# A reader's failed run blocked a stage

- **Found by:** An independent test of leads that others had left.
- **How it showed:** Once a reviewer's run on a staged table had failed, every apply that changed that table exited 1.
- **Cause:** The table was retired as a drop does, which waits for readers.
- **Fix:** Only its writers count, as in a publish.
- **Test:** `apply::ownership::a_reviewers_tables_follow_a_stage_and_her_failed_run_does_not_hold_it`. `stages::a_refused_placing_stays_refused` now gets its refusal from a writer.
- **Cost:** None.
