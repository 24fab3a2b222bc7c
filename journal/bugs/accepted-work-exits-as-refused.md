# Accepted work exited as refused

- **Found by:** Independent tests of crowds and of programs that call the commands.
- **How it showed:** `run` exited 3 after it had rewritten its table, and `apply` and `publish --stage` exited 2 after they had replaced rows.
- **Cause:** A later request was refused, such as the run's own refresh or a look at the status, and that refusal gave the exit code.
- **Fix:** After acceptance a refused look exits 4. A run's refresh is sent again while it is refused for load, and any other refusal of it exits 1. A gateway's refusal of the last look at a run no longer passes for success.
- **Test:** `apply::exits::a_refused_look_at_accepted_work_is_an_unknown_outcome`, `refresh::beside::a_run_that_is_done_does_not_exit_as_refused_when_its_own_refresh_is`.
- **Cost:** None.
