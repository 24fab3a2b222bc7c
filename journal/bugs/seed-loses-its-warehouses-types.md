# A seed lost its warehouse's types

- **Found by:** An independent review of the fixes to projects.
- **How it showed:** With DuckDB's adapter, a `numeric` of 1.5 became 2, and seeds with `char(2)` or `ubigint` were refused. No release had this.
- **Cause:** Declared types were read as Trino's.
- **Fix:** The adapter decides on the scale of a `decimal` without digits. `char(n)` takes values that need no padding, and the unsigned types and `hugeint` take what fits a `BIGINT`.
- **Test:** `apply::dbt_settings::a_seed_takes_the_types_of_its_warehouse`.
- **Cost:** None.
