# A run whose commits were lost was still done over HTTP, and for `wait`

**Found by:** A review of the fix for the command line.

**How it showed:** After the catalog's state went back, `GET /undone` answered null and `examples/drive_run.py` exited 0 for
a run whose rows the table lacked. So did `wait`, and a `run` that followed it across the restore.

**Cause:** Only a comparison of the scheduler's counts with the catalog's shows the loss. The command and the web page each
made it themselves, and the command only before it began to follow.

**Fix:** The scheduler answers `/undone` and `/fates`, and makes that comparison once. Its answer says `lost`. The commands
and the example ask when a run is done, and then exit 1.

**Test:** `a_run_whose_commits_are_lost_is_done_for_no_client` and
`an_unfinished_run_whose_commits_are_lost_is_not_attached_to`. The first failed without this fix, and the second with the
check in `run --id` taken out.

**Cost:** One more request at the end of each run that a command follows.
