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
| **Forget the type, when the run opens** | Chosen. It is never wrong, but only a new table brings the type back |

Where no type is known, an order by bytes is guarded:

| Fail on | |
|---|---|
| Any word with its top bit set | Catches every `int256`, and fails on any column of hashes whose name we do not know, such as `pool_id` or `tx` |
| **Such a word with six leading `ff`, or 16 bytes of `00` or `ff`** | Chosen. One hash in 2^48 fails. It misses only a column whose every negative number is below -2^208 and looks random |

An unlimited approval is the word of -1, so it fails too, until it is put in `to_uint256`.

## A trap

Above a filter on `e IS NOT NULL`, fields are read without matching again. The optimiser may then move a
later condition into that filter, where `-amount` would meet an unlimited approval and fail the bundle.
A plan that can overflow keeps its matches below the topmost condition.
