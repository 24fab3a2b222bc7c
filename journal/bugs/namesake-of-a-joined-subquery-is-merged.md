# The namesake of a joined subquery had its spellings merged

**Found by:** An independent review of fixes.

**How it showed:** A subquery that was not joined counted two spellings of an address as one.

**Cause:** The uses of a `WITH` were known by their alias and columns, which any subquery may share.

**Fix:** A `WITH` that is read twice gets a name of its own while its query is parsed.

**Test:** `a_namesake_of_a_joined_subquery_keeps_its_spellings_apart`

**Cost:** None.
