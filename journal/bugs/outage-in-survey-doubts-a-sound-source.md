# An outage in the upgrade's survey makes a sound source unsure

**Found by:** An independent test of restores and upgrades.

**How it showed:** The data store answered 503 for 40 s while an old source was surveyed. Its blocks stayed unsure, and an
unfinished run failed beyond resuming.

**Cause:** `unless_unreadable` in `stores.rs` asks whether the store is up only after the read has given up. If it is back by
then, the file is blamed.

**Fix:** The file is read again once the store has answered, and blamed only if the store answers before and after a read that
fails. Even that verdict [lasts only until the file can be read](../older-sources.md). The doubts that 0.3.0 recorded are checked again.

**Test:** `a_read_that_failed_in_an_outage_is_repeated_before_the_file_is_blamed`,
`a_file_that_is_away_at_the_upgrade_vouches_for_nothing_until_it_is_back` and `the_doubts_of_0_3_0_are_checked_again_and_never_grow`.

**Cost:** While an older file cannot be read, each request about its source waits up to 3 s for another try. A submit asks the catalog
again for the listing of a source that has unsure blocks.
