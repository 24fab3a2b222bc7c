# A dbt seed was read as any CSV

Found by independent tests of dbt projects.

**How it showed.** A column declared `double` was an integer, so `bps / 10000` gave 0. Fractions were exact decimals, which divide otherwise, and `null` was a word.
A package's seed got the project's file of the same name. A seed that lost a row stopped every apply. While fixing these it showed that, with `--select`, a fault in an unselected model
kept all seeds from being imported, and the apply went on with their old rows.

**Cause.** Seeds went through the import of lookups, which has other rules and guards than dbt.

**Fix.** `Seed` writes the file as Parquet with its declared types, or those of dbt's inference, and replaces the lookup. A seed that cannot be held stops only its readers, since many serve only dbt's tests.
The inference follows `from_csv` of dbt-common 1.39, against which the unit test's cases were run. dbt-duckdb's own fast path keeps `null` as text, which is not followed.

**Test.** `apply::dbt_settings`, and the unit tests of `seed.rs`.

**Cost.** Seeds change their types once. A model that passes such a column on then needs a stage. `uint256` beyond 63 bits is refused, where it was a decimal or text.
