# A column of large integers beside a null crashed Python, or misled it

- **Found by:** An independent review, which ran 270 lines of ordinary pandas, numpy and Polars with and without the guards. No release had this.
- **How it showed:** `to_json` ended in a segmentation fault, or wrote an item as `{"value": ...}`. `isinstance(amount, float)` was false for just the large amounts. A sort by two columns, an item's comparison, `isin`, `max`, `mean`, and frames joined from batches or rebuilt from rows were refused.
- **Cause:** pandas' JSON writer does not survive an exception. The column's items were no numbers, and it refused all that it did not list.
- **Fix:** JSON gets the integers. An item passes for a float, and compares exactly. Picks are exact, and statistics are doubles. Objects that are such items become that column again when a frame is stored.
- **Test:** `such_a_column_and_its_items_give_all_that_needs_no_rounded_integer`.
- **Cost:** Once such a column exists, each column of objects is looked through once more.
