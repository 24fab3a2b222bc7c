# Two analysts held every check

**Found by:** An independent test of the limits.

**How it showed:** Each sent Python that is slow to load, and a third user's function waited for minutes.

**Cause:** One user could hold three of four places, so two could hold all.

**Fix:** Five places are for users' first checks, one each, and three more are shared. A user who waits for a first place gets 429 once no
other's has ended for 30 s. A plain deadline would have refused a long queue that moves.

**Test:** `two_users_endless_checks_leave_a_place_for_the_next_user`, which failed on the code before the fix, and `a_wait_is_given_up_only_behind_others_who_are_stuck`.

**Cost:** A scheduler may run eight checks of a language at once, not four.
