# Some conversions were unchecked, and some imports unpinned

**Found by:** An independent test of the fixes of Python.

**How it showed:** `pa.array` of a generator cut 1.5 to 1, and a masked infinity was refused. A package named after `importlib`, on a continued line or in `import_module` was not pinned.

**Cause:** Only lists, tuples and numpy columns were checked, without their masks. Imports were cut at " import".

**Fix:** Every collection, iterator and scalar is checked, under its mask. Imports are read by a pattern. A module whose name is computed must still be listed.

**Test:** `a_conversion_with_a_schema_or_by_column_changes_no_value`, `a_prepared_package_is_pinned_though_it_is_not_listed`

**Cost:** None.
