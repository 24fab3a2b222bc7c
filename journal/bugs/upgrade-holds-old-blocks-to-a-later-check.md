# After an upgrade, old blocks were held to a later check

**Found by:** An independent test of upgrades and recovery.

**How it showed:** A run of later blocks had added a check that earlier ones fail. The daily refresh worked under 0.6.0, and failed every day after the upgrade.

**Cause:** The first refresh makes all blocks again for the function's new meaning, and held them to all of the table's checks.

**Fix:** Bundles that are stale only for that reason get a pass of their own, without the checks that were added after they were made.

**Test:** `a_bundle_that_is_stale_only_for_its_meaning_is_held_to_no_later_check`.

**Cost:** Such bundles may still fail the later check, as before. A function whose rows can move, or a table with a unique hash, keeps one pass, with all checks unless its bundles agree.
