# `hash IN (SELECT hash ...)` as a value was refused though no hash was null

**Found by:** The script of an earlier bug, which no longer ran.

**How it showed:** `SELECT tx_hash IN (SELECT tx_hash FROM logs WHERE ...) AS flag` was refused. 0.2.0 accepted it, and its rows
were right.

**Cause:** The rule against a null in such a list went by types and filters, and imported columns are nullable. It was too
wide: the promises refuse only what would differ from `query`.

**Fix:** Where neither a type nor a filter rules a null out, the submit computes the list in every bundle, and refuses only if it
has one.

**Test:** `a_list_of_hashes_is_refused_only_if_some_bundle_gives_it_a_null`.

**Cost:** The list is computed once more, on the scheduler. `WHERE hash IS NOT NULL` spares that.
