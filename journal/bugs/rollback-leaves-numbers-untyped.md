# A rollback left numbers untyped

**Found by:** An independent test of tables and undo.

**How it showed:** A Python run on one bundle was rolled back. The same SQL over the same rows then committed nulls.

**Cause:** A column's 256-bit type could only be taken away.

**Fix:** When an undo finishes, or a run that gives a lost type, each column gets the type that all its rows have.

**Test:** `a_column_has_a_number_type_just_while_all_its_rows_do`. It failed on the earlier logic.

**Cost:** Such a run scans the table's bundles when it finishes.
