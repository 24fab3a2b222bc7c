# A proof in place of picks

## The problem

While a source lags, a key's latest row can move to blocks that its table will not have. 0.7.0 looked for the forms of "the latest row" (*picks*, in 1,350 lines), and let
all else pass. Six forms lost keys with exit code 0. `drift.rs` had the opposite logic, but took every stored column as fixed.

## The choice

No block may lose rows, unless the plans prove that later blocks remove none. A plan yields claims with premises: this table's rows stay, that column stays, these blocks
gain no rows, or nothing changes at all. Whatever the walk does not understand gets the last. The catalog checks the premises at the open, and stores the result with the
run's provenance, so no history is walked later. Old records need no migration: without a whole table behind them all is fixed, and otherwise nothing is known.

The other option was to send each table's fixed columns to the planner. They would have had to travel with every pin, through checks, stages and replays. Premises also
name the tables that are to blame, which is all that `unwritten` needed of picks.

## Where the first design was wrong

These were found by reading it against the old tests, before any ran.

- **Any import behind a whole table** would let prices that are ahead block a table of latest rows at every refresh. Only the imports behind a failed premise count.
- **Bundles are too coarse.** A total of a table that ends with the lagging source still names the import's last bundle. So each run records where its whole tables ended.
- **Later blocks are not all.** A backfill moves a first sighting to before another source's start. New files before the target's end need a proof against any block.
  Sources often begin apart, so there nothing but new files counts.
- **A fix of a table between** moves rows though no import changes. It counts as a change of all later blocks.
- **An order by block looks back only if later blocks add no earlier rows.** Over a join by another key they do. And a column named like a block's time was taken for an
  order of blocks, which is a guess.

## The price, and the tests that changed

Of the 19 joins that a fix reached under lag in 0.7.0, 4 are proven, and of 9 filters of stored leads and ranks, 1. The others now need `--allow-shrink`, or the source.
`stages/lag.rs`, formerly `picks.rs`, keeps every test in which rows wait. Its two tests of fixes became lists of proven joins, and of others that take the printed
command. Rolling windows, a bound by the lagging source's own `max`, and a join to latest rows under `--blocks :2k` now wait. Three known issues about refusals under lag
are the rule now, and their tests went.

## Counts were a guess too

At first workers compared only each block's count. A second reader tried to lose keys on the real programs, and found four ways. Each has a test under `stages/lag/`.

| How keys were lost | The rule now |
|---|---|
| A fix added a row to each block that another left | Rows are compared, as for rule 1 |
| An edit made a table one of latest rows, while a source lagged already. It was "meant to choose other rows", or no import had changed | Any later blocks of an import that moves rows count, old or new. The search for a fix between went |
| A fix between came with an append to another total's import, and so was not taken for a fix | The same |
| In a union of chains, the longer chain's blocks passed for the table's end: the total's chain was unknown, or another arm had all of the lagging table's import | Each source says how far it reaches, and in a stored union each import does (`ends/reach.rs`) |

Which columns make a row?

| Compared | Why not, or why |
|---|---|
| Those that later blocks cannot change | A table of `max(block_number), max(serial)` has none, and neither has Python's. It would be counts again |
| All | The last day's price changes at every refresh. Python that is given prices would never be refreshed while their import is ahead |
| All, but only when something was fixed | The newest bundle's input changes at every refresh, and an edit of a table between leaves no trace in the imports' stamps |
| **All but the fractions that later blocks may change** | No row is known by a price. The promises list that as an assumption, since no import declares a key |

Comparing values showed where a proof went missing, which counts had hidden. A recipe with updates had none, so a join to an integer total would have waited once it was updated. Its steps' claims are
now chained. The oracle's stand-in for the planner had renamed the tables that claims name, and so had never proved anything.

The price: under lag, a fix that only changes values of such a table needs `--allow-shrink` too, and a filter by a total waits if it also returns a count that has changed.
