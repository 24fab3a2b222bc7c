# A BIGNUM was stored as DuckDB's bytes

**Found by:** An independent test of Python functions.

**How it showed:** The table held a header and inverted digits.

**Cause:** Any Arrow extension type was stored as what it extends.

**Fix:** DuckDB's private types are refused at any depth, from a relation or as opaque Arrow data.

**Test:** `values_that_arrow_would_change_are_refused_or_stored_exactly`.

**Cost:** Such a column must be cast to text.
