# An analyst could make production's import count as complete

**Found by:** An independent test of the operator's tools.

**How it showed:** She declared that her own import replaces `txs`. The operator's edit of a join, which had been refused, then took a third of a table's rows.

**Cause:** `declare --replaces` noted the replacer on the old import for everybody, and needed only the right to write the new one.

**Fix:** That note is made only if the user may write the old import. Otherwise the replacer stands in only behind tables that follow it.

**Tests:** `an_analysts_word_on_anothers_import_holds_only_for_tables_that_follow_hers`.

**Cost:** Earlier releases did not record who declared, so their notes stay in force until `restore` undoes the declaration.
