# A missing shard was not seen if the names held other digits

**Found by:** An independent test of imports.

**How it showed:** `erc20_transfers_3`, and the names that Snowflake, Redshift, Polars and pyarrow give, were in no series. A rerun erased
the missing shard's rows.

**Cause:** Only a few forms of name were taken to have a number.

**Fix:** Any number in a name may count the parts. The rows or the sizes must still bear a hole out.

**Test:** `a_missing_shard_is_seen_whatever_else_the_names_hold_and_wherever_it_was`.

**Cost:** Unsorted files of even size with no `log_index`, numbered for something else such as chains 1, 2, 3 and 5, need `--allow-missing-shards`.
