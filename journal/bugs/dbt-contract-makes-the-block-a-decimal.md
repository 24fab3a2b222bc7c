# A dbt contract with a decimal block column was refused

Found by an independent test of the fix that honours contracts. It was never released.

**How it showed.** `block_number: number`, which is Snowflake's only integer, gave "cast it to an integer". That changed nothing.

**Cause.** The contract's own cast came last, and a run's block column cannot be a decimal.

**Fix.** For the block column, a decimal asks for an integer and casts nothing.

**Test.** `a_block_column_stays_an_integer_where_the_warehouse_calls_it_a_decimal`.
