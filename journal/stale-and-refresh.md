# What is stale, and what a refresh may overwrite

In a trial of 0.1.0 as an analyst would use it, a half-filled newest bundle lost 11,072 transfers for good, and a fix to one
table never reached those made from it. [Lineage](undo-and-lineage.md#lineage) recorded enough to tell, but only `table` showed it.

## Which function is the latest

| Option | Finding |
|---|---|
| That of the newest run | Refreshes are runs. After `rollback bad`, yesterday's refresh would still be the newest, and spread the bad function again |
| Roll a function's refreshes back with it | Removes the days that they added, and changes what a rollback means for every run |
| A function stored on the table | A second thing that rollbacks, restores and late opens must keep right |
| **Derive it from the table's runs, where a refresh says which run it repeats** | Nothing more to undo. A fix that opens late, behind a refresh, is still the latest |

Two kinds of run would have become the latest by accident. One is a run that the guard against shrinking refused, so a run
must have settled a bundle. The other is the `redo` that `verify` prints, which repairs an old bundle with its old function.
My first plan was for the command to tell a repair from a return to that function. But the same `--id` would then send another
body once the redo had run, so the catalog decides at the open.

The text and lock are the scheduler's record of the run, which is never deleted. A repeat takes the run's digest too:
a Python lock lists the columns that are read, so a source's new column would otherwise look like a new function.

## Who runs it

A refresh as a stored object in the scheduler would survive its client, but need its own states, takeover and cancel. As a
loop in the command it has no state, and the plan is one `GET`. What must not depend on the client is checked by the
servers: a refresh is refused if its function is no longer the latest, or while an older run is at work on the table.

It reserves every table's place in the order before it starts on the first. Reserving at each table's turn always leaves
that table current, but would overwrite a fix that was sent an hour into the refresh and was still being checked.

An update cannot be refreshed. Whether `n * 10` was a patch of old blocks or a change of unit cannot be told, so new bundles
could be wrong with it or without it.

## Lookups

| Option | For 42,000 bundles and a list that grows daily |
|---|---|
| Any new version makes all stale | 42,000 bundles read each day for 8 new ones |
| No version does | A corrected `decimals` never reaches the table |
| Record the keys that each bundle failed to match | Exact for a plain join, but nothing for Python or `NOT IN`, and every commit would carry them. Not built |
| **Redo after a loss or a change. After growth, list them, and redo on request** | 8 bundles a day, and a line that says what was left |

At first growth was judged by files, so a list that is exported whole each day counted as changed. Now the catalog compares
the rows' hashes when it checks such an import. Other columns, or more rows than it compares, count as a change: that costs a
rerun, which is announced, and never a wrong row.

## Answering in time

Twelve tables of 42,000 bundles are 504,000 records, and a table that reads another needs that one's too.

| Option | Cost |
|---|---|
| Scan on each request | All of those records |
| Keep ranges up to date in each commit | Bundles commit in no order, so up to 21,000 ranges would be rewritten with each request |
| Cache in memory by version | The whole scan after every takeover |
| **Store a table's ranges after each run, off the commit path** | One more scan after a large run. Then a record for each table and each of its runs |

A reader adds up to 256 later swaps to the stored ranges, and otherwise scans, four tables at a time. So an answer is slow only
while large runs are at work. These costs are counted, by `catalog-core`'s `stale` tests. `cargo bench -p rebundle-catalog
--bench stale` times them.
