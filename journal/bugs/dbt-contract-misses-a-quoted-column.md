# A dbt contract did not find a column in quotes

Found by an independent test of the fix that honours contracts, beside dbt itself. It was never released.

**How it showed.** `as "txFrom"` under a contract's `txFrom` was refused, as were a contract's `"from"`, and `quote: true` in Trino's dialect.

**Cause.** DuckDB and Trino ignore a name's case even in quotes. The default dialect does not, and the contract's spelling alone chose the name.

**Fix.** Trino's names are in lower case. Elsewhere the SQL's spelling holds if it has just one, and else the contract's. A wrong choice is refused.

**Test.** `a_column_is_found_however_the_sql_and_the_contract_quote_it`.

**Still open.** A name with capitals that comes through `*` needs `quote: true`, since the command does not know a source's columns.
