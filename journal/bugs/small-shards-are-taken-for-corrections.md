# Small shuffled shards were refused as copies

What this says of imports is replaced by [An import keeps its rows](../import-keeps-its-rows.md).

**Found by:** The generator of queries, which had to pass `--allow-duplicates`.

**How it showed:** Two files of a few shuffled logs, with a transaction's hash and no index, held different rows of two transactions.

**Cause:** A file that has two rows of one transaction shows that they are no corrections. That was looked for only in the blocks
where files overlap, which may be very few.

**Fix:** Files with under 1,000 rows in all are searched whole. In a model of the rule, on 264,000 cuts of the generator's tables,
refusals fell from 4,199 to 45.

If no file has two rows of any transaction, the files are the same bytes as a table of transactions and its correction. They stay refused.

**Test:** `small_shards_of_a_table_with_several_rows_for_a_transaction_are_no_copies`. It fails without the fix. The generator no longer passes the flag.

**Cost:** None.
