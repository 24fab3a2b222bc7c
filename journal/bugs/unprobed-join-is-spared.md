# A refresh spared a join that was never probed

**Found by:** An independent test of shared scans and filters.

**How it showed:** A token list gained a second row for a token, and a `LEFT JOIN` that took no column from it stayed as it was.

**Cause:** A probe of unique keys whose value nothing reads is dropped, so the memo had no key that the job had looked for.

**Fix:** The memo's seal has whether each side's keys are unique.

**Test:** `a_join_that_gives_no_column_is_computed_again_once_its_keys_repeat`. It failed on the code before the fix.

**Cost:** When a side first gains or last loses a repeated key, the refresh computes every bundle.
