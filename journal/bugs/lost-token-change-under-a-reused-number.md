# A lost change of tokens could hide under a reused number

**Found by:** An independent review of the tests, from reading.

**How it showed:** It was not seen. The active node looks for a loss when the tokens' revision changes, and a later change
takes the lost one's number.

**Cause:** Only the number was compared.

**Fix:** The tokens that the revision holds are compared too.

**Test:** `a_later_change_does_not_hide_that_loss_from_the_active_node` would have hung in that order of events, but cannot
force it.

**Cost:** None.
