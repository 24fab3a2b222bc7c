# A function with unseen state was split

**Found by:** An independent test of Python functions.

**How it showed:** A price was carried forward in a DuckDB variable. The tail of a hot bundle had no price.

**Cause:** A `transform` was split unless state was seen.

**Fix:** A bundle is one pass, unless the file says `STATEFUL = False`. Nothing looks for state.

**Test:** `only_its_authors_word_lets_a_function_be_split`.

**Cost:** A hot bundle stays on one slot unless the file says so.
