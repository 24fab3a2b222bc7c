# A table's own doubt erased the rows that had been patched in

**Found by:** An independent test of the fixes to joins. No release had it.

**How it showed:** A table's hole was filled from other files. An update that joined the source with the hole then erased those rows.
So did a copy of a table of 0.2.0 whose raw file was gone. 0.4.0 refused both runs.

**Cause:** A source's doubts were excused if the target had been made from its files, whatever else that had been made from.

**Fix:** They are not excused where any import behind the target was sure. Where its files were lost, they also count if every source
is unsure, and the run leaves out an import that the target was made from.

**Test:** `no_run_erases_the_rows_that_an_update_has_patched_into_a_hole` and
`lost_files_do_not_replace_the_rows_that_a_table_has_from_others_too`.

**Cost:** As in 0.4.0, an update of a sparse join that reads only the sparse source beside it needs `import --blocks`. Its records are
the same as those of a patched hole.
