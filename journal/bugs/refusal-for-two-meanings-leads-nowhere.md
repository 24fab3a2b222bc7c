# The refusal for two meanings led to wrong rows, or nowhere

**Found by:** An independent test of the operator's tools.

**How it showed:** The `redo` that it named left other runs' rows with the old meaning, unmarked. It dropped `--spare-newer`, and so replaced a newer fix. For a
published copy or a widened table it was refused too. The repair of an updated table was refused half way, and left the rows without their fixes.

**Cause:** The refusal came before that for newer runs, and took for granted that a plain redo can replace any repair.

**Fix:** Rows with the older meaning are [marked](run-on-some-blocks-mixes-two-meanings.md), whichever run made them. Newer runs are looked for first, and the hint keeps the option. A
repair goes ahead if the rows were updated, or if it reads a source as that was. Its rows do not pass for the old ones when a copy is repaired.

**Test:** The two tests `the_redo_that_a_refusal_names_*`, and `rows_that_no_redo_can_make_again_are_repaired_and_the_others_marked`. The first holds
the mark for this case, and the others failed without the fix.

**Cost:** After such a repair the table may have two meanings, and says so.
