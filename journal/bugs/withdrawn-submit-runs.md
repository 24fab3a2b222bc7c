# A withdrawn submit ran

Found by an independent test of the clients.

**How it showed.** The reply to a command's reservation was lost, its ID was cancelled, and the command then overwrote
the table.

**Cause.** Its second try got a new number, which the withdrawal did not cover.

**Fix.** A reservation stores its request's key in the same write, and a copy gets the same number.

**Test.** `a_withdrawal_holds_for_a_copy_of_its_reservation_and_for_no_later_one`.

**Cost.** None of its own.
