# A refresh started over at each import of a lookup

Found by an independent review. It never ended while prices, or the chain's tip, were imported every second.

**Cause.** Every version that did more than add files withdrew the refresh's pins.

**Fix.** Only a loss of blocks or a restore does. After any other change, a later refresh finds the table stale.

**Test.** `a_refresh_does_not_start_over_for_a_new_lookup_or_a_new_tip`.
