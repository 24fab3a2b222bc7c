# An exported source had files of several schemas

**Found by:** An independent test of connectors.

**How it showed:** DuckDB read a Delta table's export without a column, and a lookup's 0.000012 as 0.00. An INT96 of the year 9999 in a partitioned table was exported as 1816.

**Cause:** Only a target's files were widened, and a snapshot's were rewritten by the stock reader.

**Fix:** If a source's files differ from each other or from their lake's schema, all are written anew from the scan that queries use.

**Test:** `every_exported_file_of_a_source_has_the_same_columns`

**Cost:** Each footer is read first. Such an export decodes every row.
