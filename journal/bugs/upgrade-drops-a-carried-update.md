# The first refresh after an upgrade took an update away

- **Found by:** An independent test of upgrades.
- **How it showed:** 0.6.0 had carried an update beyond its `--blocks`, and a second one followed. The refresh remade those rows without the first, and exited 0.
- **Cause:** The [earlier fix](upgrade-puts-the-old-function-back.md) compared only the lowest run of a bundle with its claim.
- **Fix:** Any standing run from before format 7 that the rows have and the claim lacks makes their function unknown. The hint names a later update only if choosing that keeps the run.
- **Test:** `rows_that_format_6_gave_an_update_lose_it_only_by_choice`.
