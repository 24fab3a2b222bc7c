# An export's names hid a gap

Found by an independent test of imports. A source with a gap was exported and imported again. The gap was gone, and a
run emptied its bundles.

**Cause.** A file was named for all blocks from its lowest row to its highest, and an import believes a name.

**Fix.** A file gets a range in its name only if the table is known to have all of it. Otherwise the import judges it by
its rows.

**Test.** `an_export_names_no_blocks_that_its_table_may_lack`. It fails on 0.2.0.

**Cost.** Some exported files have only their first block in their names.
