# `*` over `USING` put the key where the aliases said

**Found by:** An independent test of SQL.

**How it showed:** Two like arms of a `UNION ALL` had their columns in different orders, so hashes were stored as accounts.
The key's bare name was also refused in `WHERE`, and after two joins.

**Cause:** DataFusion keeps both sides' keys, and for `*` hides the one whose table's name sorts last.

**Fix:** Each such join is planned with only the left side's key, unless the query names the right side's. Renaming aliases
so that they sort, or writing `*` out, would each have needed the scopes or the columns of every table. `*` over a `LEFT
JOIN` with `USING` needs no refusal now.

**Test:** `crates/sql/tests/sql/using.rs`, and the witness of `OneKey`, which shows the swap without the fix.

**Cost:** `*` is refused if the query also names the right side's key, and that side's name sorts first. The key's bare name
is then unclear in `WHERE` too.
