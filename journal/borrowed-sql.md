# What is borrowed from DuckDB and Trino

## The problem

A trial with a team's ordinary models found forms that DataFusion lacks. `unnest` in `FROM` was in 12% of them, and `max_by` or `min_by` in 8%.
It must stay row-wise, or a hot bundle could not be split.

## Options

| Option | |
|---|---|
| Functions and an operator of our own | Each would have to be taught to the typing of words, the order of doubles, the check across bundles and spilling. Not built |
| Write `unnest` as a subquery around the tables before it | Their aliases would be gone, so every name would need rewriting. Not built |
| **Write each out in DataFusion's terms, before any other pass** | Chosen. `date_diff` alone is a function, since no one unit of time holds both the year 1600 and nanoseconds |

`unnest` becomes a lateral `SELECT`, which the binder knows. DataFusion plans that but cannot run it, so a pass over the plan puts the left side's
rows in the place of the subquery's one empty row. No join is left. The ordinality is one more list, unnested beside the others.

The binder knows names and no types, so for `e.*` it plans `SELECT e` from the same tables, and reads the fields from that.

## Where the two differ

DuckDB decides, since it is what judges generated queries. So `date_diff` counts boundaries, `max_by` skips a null value, and `count_if` of no rows is
null. A model from Trino can therefore give other rows, and the manual says where. Several lists in one `unnest` are Trino's alone.

A tie in `max_by` is not broken by the value. That would be repeatable, but `max_by(a, key)` and `max_by(b, key)` would then mix two rows on purpose, and
not every type has an order.

## Wrong guesses

- That a lateral subquery sees its outer row everywhere. DataFusion does not inside `[a, b]`, nor for the field `e.ids`, which is the usual case.
- That a bare name is safe there. DataFusion puts the tables of all outer queries in one list, so a namesake further out hid the column. Only generated
  queries showed that. From seed 90000, three in ten of those that are not on merged keys have these forms, all but `e.*`.
