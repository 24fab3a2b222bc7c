# An upsert took the other chain's rows

**Found by:** An independent reading of the recorded caveats.

**How it showed:** A table united two chains. An upsert from one, by block and index, removed the other's rows with exit 0.

**Cause:** Any chain that had given a column a value could overwrite all of it.

**Fix:** The submit refuses an update whose plan picks the table's rows only by block and indexes, where the table has another chain's rows in the same bundles. `--allow-other-chain` lifts that.

**Test:** `an_update_of_a_union_of_two_chains_needs_a_key_that_tells_them_apart`.

**Left:** Any other column in the key, such as an address that both chains have, is taken to tell them apart. Python has no plan to judge.
