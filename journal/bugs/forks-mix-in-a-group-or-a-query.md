# Forks mixed in a group over a union, and in `query`

Rule: a join across a doubt is a gap, and a union passes. Two ways led round it.

**A group over a union.** `logs` has taken a reorg of 1990:2000 and `txs` has not. `SELECT DISTINCT` or `GROUP BY` over their `UNION ALL` gave 2,010 rows
where either fork has 2,000, with exit 0. The plan's *meetings* named joins, windows and limits, but no aggregate. The README blamed windows too, wrongly.

**`query`** asked nobody about forks, not even where hashes proved one.

## The mend

`rebundle_sql::meetings` now says whose rows come together, for runs and queries alike, and the catalog judges each pair with the code that it had for joins.
Looking for the bug's kind found two more:

- A union that was first written to a table, and grouped from there. A source that meets itself is now judged against itself, if more than one import is behind it.
- Only the tables whose *rows* a join's side had were said to meet the other side. In `pools LEFT JOIN logs LEFT JOIN txs`, a lookup stood between
  the two forks and hid them. Now every table that a side scans counts.

## What was weighed

| Choice | Why |
|---|---|
| A query of one table is never refused, though that may be a union of two forks | It is how one looks at the damage. A run over it is refused, since its rows last |
| A query is refused only if both tables are read at or after the fork | All earlier rows are on both forks. So `WHERE block_number < N` is the way on while a source lags |
| `query --allow-other-chain` lifts the check | Comparing two forks is a fair question, and a query stores nothing |
| A group whose key tells the arms apart still counts | Proving that is a further analysis, and the refusal lasts only until the other import has the reorg |
