# Typed 256-bit words

## The problem

A decoded `uint256` was plain binary. On real rows, `value = 0x00` found none of 214 zero transfers,
`amount0 < 0x00` none of 267 sales, and `min(amount0)` was positive. `value > 0` was refused. A third of
Spellbook's models name a 256-bit type. Stored columns had to keep their types, and the twelve benchmark
decoders their plans.

## Options

They were weighed by reading DataFusion 56, and only the last was built.

| Option | Why not |
|---|---|
| `Decimal256` | It cannot hold a `uint256` of 2^255 or more, and unlimited approvals are common. Every stored word would be converted twice |
| A wrapper type, erased after planning | Coercion would keep it, but `hex(x)`, `x \|\| y` and unions with stored words would each need a rule to keep working |
| Arrow field metadata | `CASE`, `min`, `coalesce` and `lag` drop it, and a signed word that loses its mark sorts wrongly without a word |
| Functions only: `u256_add`, `i256_cmp` | `amount0 < amount1` would still be accepted, and wrong |
| **Our own inference over the plan** | Chosen |

## How it works

Words stay binary. `typing` walks the plan once before it is analysed, works out a kind for each column,
and rewrites only what depends on one.

- An unsigned word already sorts by its bytes, so `value > 1000` becomes a comparison with a 32-byte
  constant. A test holds the dozen's optimised plans equal to those made without the pass.
- Anything else compares 33-byte sort keys, a sign and the word, so DataFusion's own sorts, joins, `min`
  and `max` do the rest.
- `sum` is two of DataFusion's decimal sums, of the high and the low halves. Grouping, spilling and moving
  frames come free, and only the total can overflow, so the result does not depend on the order of rows.
  The price is that `sum(DISTINCT ...)` is refused.
- The SQL planner refuses `-x`, `sum(x)` and `substr(x, ...)` on binary before any extension sees their
  types. So they are wrapped in an operator that no text can spell, which a planner extension is shown.

## Smaller choices

- **Unsigned minus unsigned fails below zero,** as in Solidity and for our other integers. A signed result
  would fail less often, but an Iceberg reader that expects a `uint256` would read it as 1e77.
- **Column names hint at widths.** Tables do not record that `address` has 20 bytes. A name only adds a
  second constant to try, or refuses a width that looks like a slip.
- **Hex text is matched by a list of spellings,** not by `lower(column)`, which would stop a scan from
  skipping rows.

## Stored words

At first a stored word had no type, so in a table made from a table -5 sorted above 5. Now the check at
submit records the type with the target's column, outside the Iceberg schema. It reaches the planner beside
the tables and not as Arrow metadata, which scans would have to carry and operators compare.

| A run gives another type, or none | |
|---|---|
| Refuse it | Breaks a Python patch of a decoded table, which 0.1.0 allowed |
| Take the column's type | Negative words in a `uint256` column would sort wrongly |
| Take the new type | Wrong for the bundles that the run leaves, and after a rollback |
| Forget the type, when the run opens | Never wrong, but a run that was refused lost it too, and only a new table brought it back |
| **Forget it in the swap that brings such rows** | Chosen. A run that could bring it back scans the table's bundles as it finishes, and the column gets the type that all their runs gave |

Where no type is known, an order by bytes is guarded:

| Fail on | |
|---|---|
| Any word with its top bit set | Catches every `int256`, and fails on any column of hashes whose name we do not know, such as `pool_id` or `tx` |
| **Such a word with six leading `ff`, or 16 bytes of `00` or `ff`** | Chosen. One hash in 2^48 fails. It misses only a column whose every negative number is below -2^208 and looks random |

An unlimited approval is the word of -1, so it fails too, until it is put in `to_uint256`.

At first topics, hashes and columns named `data`, `input` or `output` were spared the guard. So `min(topic2)`
of signed ticks was wrong, and so was any column of numbers without their leading zeros.

| | |
|---|---|
| Refuse every untyped order at submit | Refuses `ORDER BY transaction_hash` and `ORDER BY address`, which are right |
| Refuse by name | A name would still decide, and `ORDER BY data` as a tie-break is right on most data |
| Allow only 20 or 32 bytes | Needs no state, but fails every column of selectors |
| **Guard every name, and fail on a second width** | Chosen. The first width is kept as long as the plan, so a column whose bundles differ in width may fail in one slot and pass in another. It is wrong in neither |

## Decimals past 38 digits

0.1.0 gave null, so `sum(uint256_to_decimal(x))` left out the largest rows without a word.

| | |
|---|---|
| Keep the null | A total is silently wrong by default |
| Fail only under `sum` | The null may be stored first, and summed by another engine |
| Always fail | One spam token would stop every decoder of all transfers |
| **Fail, and name a `try_` form** | Chosen, as `CAST` and `TRY_CAST`. A function that meets no such value is unchanged |

A new run that calls one says so in its lock. A run without that line gets the null, so no run has both
meanings, and no stored record changes.

Bytes that are no word first kept their null, since anyone can emit them. But a column of numbers without leading zeros
then summed to nothing. So every `uint256_to_...` fails on them, under the same line of the lock. A decoding never gives such bytes.

## Integers in doubles

DataFusion computes `floor`, `ceil`, `trunc` and the arithmetic of lists in doubles, so `floor(9007199254740993)` lost one.

| | |
|---|---|
| Give an integer | Exact, but it changes the type of stored columns, and `floor(x) / 2` would silently lose its fraction |
| Refuse integers | Refuses `floor(gas / 1000)`, which is common and right |
| Check the result | Misses `array_sum([x, 2, -x])`, which rounds on the way |
| **Check the result on magnitudes** | Chosen. It bounds every step, and costs a second call |

## A trap

Above a filter on `e IS NOT NULL`, fields are read without matching again. The optimiser may then move a
later condition into that filter, where `-amount` would meet an unlimited approval and fail the bundle.
A plan that can overflow keeps its matches below the topmost condition.

## Changed tests, for guarded orders and exact decimals

- `row_groups_that_statistics_rule_out_are_not_read` compares `data` with 33 bytes, not 32. Byte statistics cannot
  rule out an untyped word, which may be negative, nor a word against an address. It still needs `>` on binary to skip as much.
- `decimals_are_exact_or_null`, `a_scale_may_be_a_column` and one query of the dense path call the `try_` forms,
  with the same expected rows. That left the plain forms without their edge cases, so these are tested again:
  38 nines, and a column of scales.
