# A late switch undid one that had nothing to do

- **Found by:** An independent test of projects.
- **How it showed:** A held-up `restore --stage` acted after a later `publish --stage` had exited 0, and the other way round.
- **Cause:** A switch with nothing to do left no trace.
- **Fix:** It raises the stage's number and revision.
- **Test:** `apply::switches::an_earlier_switch_does_not_undo_one_that_had_nothing_to_do`.
- **Cost:** None.
