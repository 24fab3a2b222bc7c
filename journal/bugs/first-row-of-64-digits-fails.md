# A decimal amount of 64 digits failed its bundle if it was the first row

**Found by:** An independent test of the changes to SQL.

**How it showed:** `to_uint256(value)` failed with "may be a decimal or a hex number", though 999 shorter decimal numbers followed.
As the second row the same value passed.

**Cause:** A rule against [bare hex](bare-hex-read-as-decimal.md) failed 64 decimal digits unless their batch had a shorter number. A
run's first batch is one row, and a filter can leave any row alone.

**Fix:** That rule is undone, so a column of decimal numbers passes however it is cut. The fault that it covered is a known issue again.

| Option | |
|---|---|
| Look ahead, or remember earlier batches | The function sees only what filters and joins pass, and a bundle may be split, so the verdict would still depend on cuts |
| Fail on all 64 decimal digits | Fails ordinary columns of amounts and token IDs |
| **Read them as decimal, unless bare hex stands beside them** | Chosen |

**Test:** `digits_are_decimal_while_their_whole_column_shows_it`, since [a column's kind](../column-kinds.md) has replaced this rule.

**Cost:** A word of bare hex with only decimal digits and no leading zero is read as decimal, if its batch has no other hex word.
