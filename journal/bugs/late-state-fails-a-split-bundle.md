# State that showed late failed its bundle

**Found by:** An independent test of Python functions.

**How it showed:** A function first kept a price late in a hot bundle, which then failed on every try.

**Cause:** The tail had been given away before the state was seen, and each try was split again.

**Fix:** A bundle is one pass, unless the file says `STATEFUL = False`. Nothing looks for state.

**Test:** `only_its_authors_word_lets_a_function_be_split`, `a_plan_of_stored_format_2_is_split_no_further`.

**Cost:** A hot bundle stays on one slot unless the file says so.
