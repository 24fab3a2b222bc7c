# Allowing SQL by lists

The dialect is `crates/sql`. Its `allowed/` says what of DataFusion is let in, and `exact/` puts right
what is let in and still wrong.

## The problem

Wrong answers were mended one by one, in a deny list, and each new search found more. A replay of
11,970 queries from other engines' suites gave 99 that were silently wrong, of seven kinds. Most were
not hard bugs. The parser reads many dialects, and the planner passes over what it does not know: a
word before `JOIN`, a `REPLACE` in capitals, the `ORDER BY` of `any_value`. An upgrade would have
added functions and optimiser rules that nobody had looked at.

## Options

| Option | Judgement |
|---|---|
| Go on denying | Finds only what someone thought to try |
| A stricter parser dialect | Loses `* EXCLUDE`, `QUALIFY` and `FILTER`, and the planner would still ignore clauses of calls |
| Allow plan nodes | The ignored clause is gone by then |
| Allow syntax, functions and rules by lists | Chosen |

The syntax list takes the parser's structs apart without `..`, so a new clause fails to compile. A
new kind of expression is refused by quoting it. Functions and rules that are on no list are not in
the session, and a snapshot shows all that DataFusion offers, so an upgrade shows up as a difference.

Being listed does not prove a function right. The lists began as what was already accepted, less 12
functions and 3 rules, and the generator is what tests them.

## Each patch must still be needed

Every patch has a `Patch`, and `tests/sql/patches.rs` has a query for each, with its answer with and
without. The match is exhaustive, so a patch without one does not compile.

The switch is a first line, `-- without: same_names`, read only with the `sabotage` feature. It is off
in releases because its only use is to give wrong rows. A process-wide switch would not reach slot
processes, and would leak between tests in one process.

## Twin subqueries

The fault was ours. A run folds filters into its scans, DataFusion compares scans by name, and it
computes equal subqueries once. Folded scans are now numbered. Looking for the rest of the kind found
it in DataFusion too: every `range(...)` has one name, so the sums of `range(3)` and `range(5)` were
both 3, in `query` as well. Naming them in the plan was too late, since the planner has by then merged
equal aggregates, so they are named in the text.

## Ties by name

DataFusion makes a join of a correlated subquery, puts one alias on it, and finds the tied columns by
bare name. Refusing a tie to a name that occurs twice would refuse every subquery over a join, as all
tables have `block_number`. So such a column is copied under a name of its own. Where no name is
shared, the plan is unchanged.

The first version dropped the copy right above its filter, and relied on DataFusion to add it back.
It does so for projections but not for joins, so a tie inside a joined derived table failed.

Reading the planner showed another of the kind: a bare name that fits two inner tables is taken for
the outer row's column, so `block_number = b.block_number` was always true. That is refused.

## Answered, not refused

Analysts write `(SELECT x FROM t WHERE t.k = o.k)`, the same with `ORDER BY ... LIMIT 1`, and
subqueries inside aggregates and `ON`. DataFusion refused all four. They are restated as aggregates,
columns and filters. The check for a second row is made outside the subquery, so repeats of a key that
nobody looks up fail nothing.
