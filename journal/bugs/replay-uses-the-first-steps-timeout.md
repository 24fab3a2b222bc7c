# A replay had only its first run's timeout

**Found by:** An independent test of refresh.

**How it showed:** A slow update with a long `--task-timeout` blocked its table.

**Cause:** The pass took its options from the first step.

**Fix:** It gets the sum of its steps' timeouts.

**Test:** `a_replay_has_the_time_of_all_its_steps`.
