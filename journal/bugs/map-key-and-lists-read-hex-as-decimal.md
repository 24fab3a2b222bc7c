# A map's key and some tests of lists read hex digits as decimal

- **Found by:** An independent review of the fix for `coalesce`.
- **How it showed:** `map([12], [true])[right(data, 2)]` found the key 12 for the hex of 18. So did a list under `CASE`, `BETWEEN` or `IN (SELECT ...)`, and any text that met a number in `USING`, `INTERSECT` or `EXCEPT`.
- **Cause:** The casts that the planner adds were checked only in calls, `=` and `IN (...)`, and a map's subscript became a call after that check.
- **Fix:** One function checks the lists and structs of every comparison, and the subscript's call is checked too.
  `coalesce(substr('20241001', 1, 4), 0)` stays refused, as its `CAST` is. Text of digits alone may be hex without `0x`, so only a `+` or a declaration can permit it.
- **Test:** `a_maps_key_and_each_test_of_lists_take_no_hex_for_decimal`.
- **Cost:** None.
