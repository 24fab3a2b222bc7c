# A cache failed a hot bundle

**Found by:** An independent test of Python functions.

**How it showed:** A `functools.cache` of dicts filled outside the sample, and the bundle failed for keeping state.

**Cause:** A new entry changed the checksum that stood for state.

**Fix:** A bundle is one pass, unless the file says `STATEFUL = False`. Nothing looks for state.

**Test:** `only_its_authors_word_lets_a_function_be_split`.

**Cost:** A hot bundle stays on one slot unless the file says so.
