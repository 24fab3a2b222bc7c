# Comparing a table's values

The guard that this describes has given way to the rule in [Replacing a bundle](replacing-a-bundle.md).

## The problem

[Roles](column-roles.md) decided from a plan and from counts whether a run takes anything away. The oracle and tests by hand found them wrong both ways.

| They inferred | It went wrong for |
|---|---|
| Arithmetic builds on a column | `total + (new - total)` |
| An import with a dropped one's columns and counts is its export | A table of corrections |
| An import that fed no column only filtered | One whose blocks were the rows of a total |
| An import that was read before is safe to read again | An inner join over a hole of one block |
| Python, a `GROUP BY` or an earlier release may have overwritten any column | Every such function that only adds one |

## The design

Roles no longer decide. They say where one import may have taken another's place, and a worker finds out whether the table loses anything there.
For a column, each held value must be in the same block of the new rows, at least as often. Rows without nulls must also keep those values together.
So the trace of a plan knows no arithmetic, `CASE` or `coalesce` any more: only what a column depends on, and whether it is a plain copy.

The worker hashes the rows' values, sorts the hashes and counts them. If a bundle could outgrow a third of its memory, it makes several passes, each for a
share of the hashes. A rerun on the same imports compares no values, and rows with the held digest are never compared.

A Python update that adds a column to 3 million rows of 6 columns, in 10 bundles, took this much CPU in the whole cluster. Each ran twice, on a busy machine.

| Its second source | CPU |
|---|--:|
| Is vouched for | 3.1 to 5.4 s |
| Is not, and each column is counted in a hash map (e8f9016c) | 24 and 27 s |
| Is not, and whole rows are tried first, by sorting | 5.3 and 7.1 s |

A new import now stands for an old one only if their counts are equal in every block, except where the old input had no rows. That replaced the matching
by spare counts, whose chance matches had each needed a rule.

## Options

The figures are from 40 losing and 19 sound histories that an independent test wrote, on a cluster.

| Design | Losses | Sound ones refused |
|---|--:|--:|
| Roles decide (1d8bb01c) | 2 | 15 |
| **Roles choose, and values decide** (39c73b24) | 1 | 9 |

The loss that stays drops an arm of a union beside vouched input, which is an [assumption](../docs/concepts/promises.md#assumptions).
One losing history can no longer be played, since its first update is refused.

| Not chosen | Why not |
|---|---|
| No roles: compare every column whenever the imports differ | Not built. A fix to one joined column could not change another. And an update that moves a column over another has the same imports |
| Compare every column that a new import enters | Tried, and not committed. Totals could not be run again over a second chain or a late shard. So an import that is still read for its column as before is taken not to give way |
| Pass an import that has more rows in some block | Not built. Two exports that lack different shards each have, and so has a short one with a second chain in it |
| Compare the two imports' values, to learn whether they are one dataset | Not built. Logs and transactions share their hashes, and two shards share no row. Any threshold between is another guess, and a wrong one loses rows |
| Pass an import with other columns and one row in each block | Not built. It would end six of the nine refusals, and pass a renamed export that has kept one row of each block |
| Leave even a plainly shorter export to the trial | It is the commonest loss, and a submit or `--dry-run` should name it at once |

## Rows that rest on other bundles

An independent test lowered totals across bundles, and lost rows of a join to a whole table. The rule had looked only at the bundle that a row stands in.
A run now also records every bundle of the imports behind what it reads whole, and its open or publish compares their counts.

No role says what such an import feeds. So where one is added or dropped, all columns are compared, unless it is an arm that only adds. A table
without blocks is compared as one block. A move to another export is judged by counts
alone, and reads both imports' censuses in the catalog's loop. That was not measured on a large table, and the oracle's histories have no such functions.

## The price

The rule is no shorter. With its roles and the trace it has about 1,700 lines for 1,654, and the comparison adds 234.
Nor is it sound by construction: roles and counts still choose what is compared, and three of the mistakes below were in that choice.

## What a plan does show

With no knowledge of expressions, the rule refused `value * price` and `total + late`, and passed a `min` of two exports' counts. A flow now has three
facts for each column. Each is a short list of shapes, and any other shape is compared.

| Fact | Why it separates plain work from a loss |
|---|---|
| Its *aggregation*: none, a sum, another total, a label of an arm, or a choice | A short arm gives a subset of rows, and any total over old and new rows still counts all the old ones. But a short arm's total is a wrong value, and only a sum cannot put it in the old one's place. It composes through tables |
| The source columns in which it is *strict* | A missing row then leaves a null or no row. So the worker counts values and nulls in each block |
| The columns that it *keeps*, through `+`, `sum` and `CASE` | The other term may not read the kept source, and there may be no third. That tells `total + late` from `total + (new - total)` |

| Not chosen | Why not |
|---|---|
| Let numbers rise, and never fall | Not built. A short export raises a `min` of times, and a whole one lowers it |
| Let only sums gain an arm | Not built. Most totals have a `min`, a `max` or an average |
| Compare a fuller export's files with the old one's, to let its totals rise | Not built. It is the one fact that would show it, but needs the old files, and reads both exports in full |
| Give a CSV's decimals one large scale | Not built. Products would overflow, and a table's column cannot gain digits |

The price is that a rank, a top ten, a `max` of totals or a Python total needs `import --blocks` for a new arm. Those were accepted if the union was in a table between.

## Wrong guesses

| We thought | But |
|---|---|
| Each column can be compared alone | In seed 50024386 a row's index and its value both survived, in different rows |
| A dropped import that shaped the rows may have chosen any value | A table below a rolled-back filter could not be made again. That holds only if it fed a column, or another takes over the rows |
| A sole import cannot lose rows where it is unsure | A total stands under its bundle's first block, and a join to its own import dropped it there (51021412) |
| Only a source that gives values can overwrite a column | An update looked its own values up by the keys of a short export |
| A new import may have more rows wherever no old one had any | A table of blocks then stood for a sparse export, whose short successor passed as an addition (53008615) |
| A rerun that reads its old import for a column as before takes nothing from it | A new inner join to a short export took totals from 92,000 to 69,000. To compare beside every new import that shapes the rows refused a union's new arm, so a role records whether its import was joined |
