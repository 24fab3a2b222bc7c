# Python cut a `Fraction` to an integer

- **Found by:** A lead from an independent test, reproduced here.
- **How it showed:** `Fraction(3, 2)` was stored as 1. Separately, `pickle` could not find the checked `pa.scalar` and `pa.array`.
- **Cause:** Only floats and `Decimal` were checked. A checked function kept the original's module, where `pickle` found another.
- **Fix:** Every rational type is checked, and so is `longdouble`. A checked function names the module that has it.
- **Test:** `a_conversion_with_a_schema_or_by_column_changes_no_value`.
