# A late `cancel` stopped a later run

Found by an independent test of the clients.

**How it showed.** A submit was withdrawn and sent again. A copy of the cancel stopped the new run.

**Cause.** A withdrawal named revision 0, which every new run has too.

**Fix.** A withdrawal names the highest reservation that its sender saw, and spares later ones. A copy of one that was
answered gets that answer.

**Test.** `a_cancel_whose_outcome_was_unknown_spares_the_next_run_under_that_id`.

**Cost.** None of its own.
