# A CSV of JavaScript's doubles was refused

Found by an independent test of the clients.

**How it showed.** `123456789012345680000` was refused in a column of doubles, or made it a decimal too wide to store.

**Cause.** An earlier fix counted a whole number's last zeros as digits that its double must give back. JavaScript and Go fill a double's shortest digits with them.

**Fix.** They count only where a new column has nothing but whole numbers, which a decimal of 38 digits then holds exactly.

**Test.** `a_double_that_is_filled_with_zeros_is_one_among_doubles`.

**Cost.** None.
