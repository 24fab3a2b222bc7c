# Any `--only` lifted the refusal of a Delta table

Found by an independent test of imports. `--only 'chain=eth/*'` brought back rows that the table had deleted.

**Cause.** Every pattern was taken for the user's word that the table was only appended to.

**Fix.** Only the documented `--only '*.parquet'` is, and not if the table's log shows a removal.

**Test.** `no_part_of_a_table_is_imported_unless_it_was_only_appended_to`. On 0.2.0 it already fails at an earlier case
than this one.

**Cost.** With that pattern, the log's JSON files are read.
