# A double beside a 256-bit number is exact, or fails

## The problem

`packed % power(2, 128)` was 0, since the word became a double. Writing tests for its kind showed more: `amount = power(2, 128) - 1` compared
with 2^128, `floor(packed / power(2, 128))` was one too high when the low field was large, and `x - power(2, 128)`, the usual way to give a
field its sign, was 0 for every small negative number.

## The rule

1. Arithmetic that is written out where it meets a word is computed in fractions of any size, at planning if it is constant and otherwise
   for each row. That is `+ - * / %`, `abs`, rounding, and `power` of whole numbers. It holds in comparisons, `%` and `to_uint256`.
2. A double that cuts a field from a word or a wide decimal, or is a sum or difference of whole numbers with one, is rounded only at the end.
   Its type stays, so stored columns keep theirs.
3. Any other double that the query computes is `Rounded`. From 2^53 on, it fails in `=`, `%` and `to_uint256`. In `<` and `BETWEEN` it fails only
   within 1e-12 of the other side. Constants that a double holds, and powers of 2 and 10, are not rounded.

`value / 1e18` stays a plain double, and costs what it did.

## Weighed

| Option | Why not |
|---|---|
| Fold constants only | `power(2, n) - 1` and `1000 * power(10, decimals)` are as common |
| Refuse each computed double beside a word | It refuses `value > 1.5 * threshold`, which is right unless they nearly tie |
| Use 256-bit arithmetic | `power(2, 256) - 1`, the commonest case, does not fit on the way |
| Fail near a tie with `avg` too | `value > avg(value) OVER (...)` would fail on each group of one row. A statistic, like a stored double, has no other value than its own |
| Test an equality for closeness | Its sides must stay apart to be a join's keys |

`word % 1e6` is now a word, where it was a double. A table that stored it must be written anew.

The tests are in `wide_doubles`.
