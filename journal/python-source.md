# `SOURCE`: SQL before Python

With [templates](python-templates.md), Python can at best equal a pool that calls the same function. To be faster, fewer rows must
reach it. In a prototype, a row loop took 1,830 CPU ms a bundle, 720 behind a `WHERE`, and 240 behind `decode_event`. A decoder
that Python could call took 560.

## Where Python runs

Every attempt must get the same batches. But a task's steps follow the clock and its company, and how many rows a query gives
for a block is known only once it has run.

| Option | |
|---|---|
| Call Python in each step | Batches would follow the steps, and twelve processes would be alive in one slot |
| Sections on a fixed grid of blocks | Not built. Every split and checkpoint of a shared task would have to keep to the grid, and a selective query would make many small calls |
| **Hold the query's rows, and run Python after the last step** | Batches depend on those rows alone. One process is alive at a time, and SQL has reported by then |

The price is that such a bundle is never split. Alone, or among its kind, it declines a split. Beside SQL it leaves the task,
and is leased again whole.

A join, a group or a union gives a block's rows in an order that follows the steps. So those are sorted by all their columns.

## The check

The scheduler asks a slot for the file's query, and then treats it as a run's SQL: sources, lookups, `--per-bundle` and hashes.
The text goes into the lock. What the plan shows of rows and columns is dropped, since Python may do anything with them, so the
guards judge it as any Python.

A file that gets one block a call is timed on 64 sampled blocks, apart and together. At twice the speed, with the same rows from a
used process and a new one, the submit prints the lines to add. They stay the author's word, since a sample proves nothing.

## Results

Four bundles of 335,000 logs, on a machine with a load of 200, in CPU ms a bundle:

| Work | rebundle | Pool |
|---|--:|--:|
| The loop over V2 swaps, unchanged, check included | 1,358 | 1,000 |
| That with a decoding `SOURCE`, workers only | 260 | 1,000 |
| Twelve with `SOURCE`, submitted as the run goes, checks included | 5,010 | 7,555 |
| The same, all submitted before the first task, workers only | 2,700 | 7,555 |

The third read its source 6.4 times, since four bundles are over before the last check is. The fourth read it once, and loaded
files about 40 times for 48 tasks where 12 would do: beside twelve writers, not every file's template stays.
