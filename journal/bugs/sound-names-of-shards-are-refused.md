# Sound shards were refused for their names

- **Found by:** An independent test of imports.
- **How it showed:** `0_to_999_0` and `0_to_999_batch0` were copies of their siblings, and `chain_1`, `2`, `3` and `5`
  lacked a fourth.
- **Cause:** Neither form counted as a part number, and any other number did.
- **Fix:** `batch` marks a part. A bare number does if the range has a `_0`, which is no copy's name. A chain's ID counts no
  parts in a table with a column for it.
- **Test:** `bare_numbers_after_a_range_are_parts_if_they_start_at_zero` and `the_ids_of_chains_count_no_parts`. Both fail
  without the fix.
- **Cost:** Bare numbers from 1 still need `--allow-duplicates`. Such a name vouches for several bundles only as a part
  does.
