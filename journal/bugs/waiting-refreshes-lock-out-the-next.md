# Refreshes that waited for reruns locked out the next

- **Found by:** An independent test of crowds.
- **How it showed:** A job that refreshed each of 100 tables by name was refused from its second round on, until the reruns ended.
- **Cause:** A refresh beside a rerun stays unfinished after its command has exited, and counted toward its user's 100.
- **Fix:** Only those with work under way count toward the 100. With the others, a user may have 2,000.
- **Test:** `refresh::beside::refreshes_that_only_wait_for_a_rerun_leave_room_for_the_next`.
- **Cost:** Each one that waits asks the scheduler's loop once a second.
