# Casts that nobody wrote

DataFusion picks a common type for operands from lists of its own. 0.2.0 refused a few bad casts by name, and each test found
another: `ifnull` of two integers gave a `FLOAT`, a double beside a decimal kept 15 places, `lag` cut its default.

| Option | |
|---|---|
| Go on listing bad casts | Leaves the next one to be found by a user |
| Check every cast in the optimised plan | Cannot tell `x::INT`, which is meant to cut, from coercion. Constants are converted and folded before then |
| Compare the casts before and after coercion by their types | A written cast would excuse an implied one of the same types |
| **Mark the casts before coercion, and judge those that are new after it** | Chosen. The mark is the name of the cast's field, and is taken off at once |

A new cast must be on one list of those that keep a value or fail. A constant is judged by its value, so `fee = '1.50'` passes.
Casts that never reach the plan go through the same check: a function's literal arguments, and the default of `lag`. `arrow_cast` and
`cast_to_type` become plain casts before it.

Integers and decimals may still become doubles, and arithmetic with a `FLOAT` is done in `FLOAT`. Both are what the type means.

Where the planner shows us the operands, as in `coalesce` and `CASE`, a double makes doubles of the decimals beside it. Changing a
type any later would leave the nodes above planned for the old one, so `UNION`, `USING` and lists are refused with a hint.

A grid of 2,220 expressions over 15 types of column and 8 constants was run on 0.2.0 and on the first version of the check. Of the 860 that
0.2.0 answered, it refused these wrongly, and they were let in again: a date plus an integer, a `FLOAT` plus a decimal, text read as a `FLOAT`, and
`ifnull(n, '')`. The query generator found the first of them too.
