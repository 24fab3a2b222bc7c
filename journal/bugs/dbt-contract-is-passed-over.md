# A dbt model did not get its contract's order and places

Found by an independent test of the clients.

**How it showed.** A `SELECT *` in a union below such a model swapped senders and receivers. A `decimal(10, 2)` was not rounded.

**Cause.** dbt applies a contract when it builds the table, so the compiled SQL has none of it.

**Fix.** The SQL is wrapped in a `SELECT` of the contract's columns, which casts those whose size may round. A view is not, as in dbt. The request names each column's family of types, and the scheduler refuses another before any change.

Casting every column lost: it would turn 1.5 into 1 where dbt refuses the model, and `int` and `float` have other widths in each warehouse. Exact types lost too, since a rank is a decimal here.

**Test.** `apply::dbt_contracts`.

**Cost.** Such a model is run again once. Nested types, decimals and a warehouse's own types are not checked, and a column that only the SQL has is left out, where dbt refuses it.
