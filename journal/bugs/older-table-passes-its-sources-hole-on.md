# A table of an older release passed its source's hole on

- **Found by:** An independent test of the operator's tools.
- **How it showed:** 0.2.0 had made a staging table from a source with a hole. A run from that table erased its target's
  rows there.
- **Cause:** The survey's doubts excused that table's own reruns, and were not part of its coverage.
- **Fix:** They are, through any tables between, and so are the blocks that its source has since turned out to lack. A
  submit waits for the surveys behind its sources.
- **Test:** `the_tables_that_an_earlier_release_made_from_a_hole_pass_it_on_only_to_their_own`. It fails with the fix
  switched off.
- **Cost:** Reading an older table's coverage also reads the records of the runs behind it.
