# The `ON` of a lateral join read a table inside it

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** With one alias inside and outside, it kept every pair or none.
- **Cause:** DataFusion renames each column of `ON` that the subquery has.
- **Fix:** Those columns get other names first.
- **Test:** `the_on_of_a_lateral_join_reads_no_table_inside_it`.
