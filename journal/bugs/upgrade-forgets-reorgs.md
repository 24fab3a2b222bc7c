# Three fixes for reorgs missed upgraded state

**Found by:** An independent test of upgrades.

**How it showed:** After an upgrade from 0.6.0, a join mixed forks where one source had taken a reorg, a replayed join kept
retracted blocks with nulls, and a total counted a payment on two forks.

**Cause:** Each fix rested on a record that only 0.7.0 writes.

**Fix:** One migration records each retained reorg with the imports that have not renewed its blocks. Another gives a replay the
arms of its last update. A table that is read whole is also compared with the hashes of expired versions, which are kept.

**Test:** `imports/retractions/upgraded.rs`, and
`a_table_of_two_forks_is_not_read_whole_though_no_reorg_was_recorded_and_one_has_expired`.

**Cost:** No rows are read in a migration. So an old reorg without hashes stays unknown if its version has expired, or if it added
blocks and changed no count, as a daily overlap does.
To doubt all of those would block the joins of every source that overlaps. `known_issue_a_join_waits_for_an_earlier_reorg_that_changed_no_count` shows it.
