# JSON and a `TIMESTAMP(3)` lost their types in a table

**Found by:** An independent follow-up of earlier tests' leads.

**How it showed:** A model that tested `CAST(kind AS VARCHAR) = 'swap'` on a view's JSON had no rows, and a time as text had six digits for three.

**Cause:** The table stores text and microseconds, and recorded nothing else.

**Fix:** Marks for JSON, for each precision of a time, and for `TINYINT` and `SMALLINT`.

**Test:** `two_trino_models_give_what_one_with_a_with_gives`. It failed on the code before the fix.

**Cost:** A Trino model that takes another's JSON for text is now refused, as in Trino.
