# A missing sorted part was hidden by the others' names

**Found by:** An independent test of imports.

**How it showed:** `logs__0_to_7999_part003` was missing. No gap showed, and a rerun emptied its bundle.

**Cause:** The check of shards left sorted files to coverage, and coverage believed each part's name for the whole range.

**Fix:** A hole among such parts is refused. A part whose name spans several bundles vouches only for the blocks between its own
rows, so the place of a missing first or last part is unsure, and replaces no rows.

**Test:** `a_missing_shard_is_seen_whatever_else_the_names_hold_and_wherever_it_was`, and `a_part_vouches_for_no_bundle_beyond_its_rows`.
