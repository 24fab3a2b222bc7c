# An outer table could not have the name of an inner column

- **Found by:** An independent test of SQL.
- **How it showed:** `s.block_number` was refused in a subquery over transactions, which have a column `s`.
- **Cause:** DataFusion takes it for a field of that column, whatever its type.
- **Fix:** If a query has such a name and is invalid with fields, it is bound again with outer columns.
- **Test:** `an_outer_table_may_have_the_name_of_an_inner_column_without_such_a_field`.
