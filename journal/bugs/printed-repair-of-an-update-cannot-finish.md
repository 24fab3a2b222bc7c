# The printed repair of an update could not finish

**Found by:** An independent test of the core.

**How it showed:** The first `redo` took a bundle back to before an update, and the second was refused or failed: for
`select *, ... as x`, and for a filter.

**Cause:** `*` stood for today's columns, among them `x`. The shrink guard judged just the damaged bundle, where the
update had been judged on its whole range.

**Fix:** A repair sees the columns that its origin saw. The commands for updated rows have `--allow-shrink`.

**Test:** `the_printed_repairs_finish_for_updates_that_add_a_column_or_drop_most_rows`.

**Cost:** Those commands have no shrink guard. They replace only bundles that are damaged.
