# Another run's lookup changed the order of a row's matches

- **Found by:** An independent test of the core.
- **How it showed:** A Python function that numbered the rows of a join gave other rows while an unrelated run shared its slot.
- **Cause:** A side in memory kept a key's rows in the files' order. With less room it was indexed on disk, by a sort that left ties in any order.
- **Fix:** Both give a probe's matches by their values. The files' order would not do: a side may be a query, and a memo's digest ignores order.
- **Test:** `python_gets_a_rows_matches_in_the_order_of_their_values`.
- **Cost:** One sort within each key of a side that is not unique. An index on disk sorts by its values too.
