# A late `cancel` withdrew a later submit

Found by an independent test of the clients.

**How it showed.** The first try of a cancel arrived between the next reservation of that ID and its submit.

**Cause.** A withdrawal named only the ID.

**Fix.** A withdrawal names the highest reservation that its sender saw, and spares later ones. A copy of one that was
answered gets that answer.

**Test.** `a_withdrawal_holds_for_a_copy_of_its_reservation_and_for_no_later_one`.

**Cost.** One more read for the cancel of a run that is not accepted.
