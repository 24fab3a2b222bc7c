# An earlier publish outlasted a revert

- **Found by:** An independent test of projects.
- **How it showed:** A revert was applied while `publish --stage` caught up. The apply exited 0, and production had the reverted change.
- **Cause:** A switch never compared its number with its names', and then fenced them at the last number given out.
- **Fix:** It is refused below a name's number, and writes its own.
- **Test:** `apply::switches::an_earlier_switch_does_not_undo_an_apply_that_had_nothing_to_do` and `an_earlier_switch_that_lands_first_does_not_supersede_an_apply`.
- **Cost:** A publish must be repeated if an apply of its tables overtakes it.
