# A failed fix ended a stage's undo

- **Found by:** An independent test of projects.
- **How it showed:** After a run on a published table had failed without a commit, `restore --stage` was refused for good.
- **Cause:** It compared a count that rises when a run opens.
- **Fix:** Only a run that has committed or still may, or a choice of `--using`, bars it.
- **Test:** `apply::switches::only_a_run_that_has_committed_or_still_may_bars_a_restore`.
- **Cost:** None.
