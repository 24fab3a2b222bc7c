# A seed's `1800,5` was loaded as 18005

Found by an independent test of the clients.

**How it showed.** A seed from a European spreadsheet had prices ten or a hundred times too large, with exit 0.

**Cause.** dbt drops commas and currency signs when it infers a number. That was also done for declared columns, which dbt hands to the database as text.

**Fix.** A declared column takes only plain numbers. An inferred one takes a comma only between thousands. Otherwise the seed is left out, and its readers are refused.

**Test.** `a_comma_is_dropped_only_between_thousands_of_an_inferred_column`, `a_seed_with_a_decimal_comma_is_left_out`.

**Cost.** An undeclared `1,2` is refused, though some of dbt's adapters load it as 12.
