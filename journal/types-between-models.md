# Keeping a Trino type from one model to the next

## The problem

Iceberg has no JSON, no small integers and one precision of time, and an unsigned 64-bit integer is stored as a decimal. A second model took its types from
the stored ones, so two models gave other rows than one with a `WITH`.

| Option | Verdict |
|---|---|
| Store a `BIGINT` as `long` | It mends one type, and a table of 0.8.0 has the decimal already |
| Cast marked columns where a table is read | `SELECT *` would then change its stored type, and the column's statistics would skip nothing |
| A new field with the type's text | Undos, mixed tables, staleness and rebinding would each need the rules that kinds have already |
| **More kinds, with the stored type unchanged** | Chosen. The column stays a decimal while it is passed on, compared or sorted, and becomes an integer where it is computed with |

The default dialect does not pass these marks on. Its own arithmetic takes the column for a decimal, so a mark would have to follow copies alone.

## Casts that the planner adds

Reading `coalesce(word, 0)` as a written cast would turn 12 into 18. That is right, but every table of the default dialect would then have to be computed again after the upgrade.
So wherever the old reading and the right one differ, the bundle fails with a hint. A number that is padded to 64 digits is treated alike.
