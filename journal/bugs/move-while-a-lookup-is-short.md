# A move while a lookup was short erased rows below

**Found by:** An independent test of the losses that the journal had left open.

**How it showed:** A token left a list, and the table that joins it was refreshed and moved to an export without that token's rows. The list was mended, and a refresh halved the table below.

**Cause:** A source answered for its move unless an edit came before it, and a lookup's change was no edit.

**Fix:** It is one now, if a run or refresh has taken it since the table below was made.

**Tests:** `a_move_while_a_lookup_is_short_answers_for_no_table_below`.

**Cost:** After such a move, the table below must keep its rows until the new export is declared to replace the old, even if the lookup only grew.
