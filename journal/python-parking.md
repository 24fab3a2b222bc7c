# Keeping a stateless function's process

A vectorised function ran at about half the speed of a pool that calls it once for each file. [Earlier work](python-overheads.md) had left a fork for each
task, at least eight calls for each bundle, and a check of 0.1 to 2.5 s. The code is `crates/python/src/parked.rs`.

Figures are CPU seconds of one worker with three slots, over 12 bundles of 335,000 logs, in the second of two runs. The machine's load was over 100, and
each is one run, so differences under 15% are noise.

| Function | Before | Parked | And with `BATCH_ROWS = 65536` |
|---|--:|--:|--:|
| pyarrow, a group by | 1.60 | 1.45 | 1.14 |
| DuckDB, one connection | 4.72 | 4.10 | 3.46 |
| pandas, prices | 5.83 | 5.05 | 5.08 |
| Polars, ticks | 2.47 | 1.91 | 1.71 |

So parking gains 10 to 23% by itself, with one start in four still paid. What is left is mostly the function: 52% of the samples for DuckDB, and 60% for pandas.

## Where a process waits

All forks of an interpreter share one sandbox and one folder, and [take turns](python-templates.md) in it.

| Option | |
|---|---|
| An interpreter and a folder for each run | Each takes 100 MiB and half a second, so three fill a slot |
| Keep its turn until another run needs it | Runs that alternate on a slot would never find their process |
| **Freeze it, and give up the turn** | It must have nothing in the folder, and nothing open that another could reach |

That rule first refused every process: Python's `mmap` keeps a copy of the shared memory's descriptor, which another run could have opened through `/proc`.
It now has mode 0, as a template's pipe has. Freezing also had to wait for every thread, since templates have only one.

A function that leaked was harmless while each bundle had a new process. So a parked one is dropped once it has more threads or files than after its first task, or 32 MiB more.
Parked processes are evicted before templates.

## Calls

With `BATCH_ROWS`, a bundle was cut into at least eight sections, so that a costly one could be split. A small bundle thus paid for eight calls, and a batch of 65,536 rows
needed a bundle of over 500,000. Sections are now as large as the file allows. A span owns the sections that begin in it, so an unfinished run
that got other sections would lose or double rows. The lock therefore says which it has. That is left out of the digest, or the same file would count as another build after the upgrade.

The submit times its sample's calls, and says if 65,536 rows would save 15% or more. It foretold 35, 20 and 26% of the time in the last three functions above, and all work fell by 16, 0 and 10%, so it is hopeful. An earlier
advice was withdrawn, because it changed the rows of functions that work across blocks. This one goes only to a file that sets `BATCH_ROWS` already.

## The check

Most of its calls gave a sample again in 16 pieces. Many cuts matter only where output is sparse, so there are three once 256 rows have been compared.

## Idle templates

SQL after seven Python functions took 1.9 to 2.0 CPU seconds, against 1.65 before them. A slot that had ever run Python kept no freed pages, and one that was short of room
kept dropping its own code to save the templates. It now keeps pages once its Python runs have ended, and evicts idle processes first. That gain was not timed.

## Sharing a scan without `SOURCE`

It was [built later](python-sharing.md). This was the estimate against it.

Only one process can run at a time, so a shared bundle must be held, and read again for each function. By estimate that saves 30 of a function's 200 ms a bundle. But twelve processes
do not fit in a slot, so each would be forked again, at 40 to 100 ms. Sharing pays only in crews of about three that keep to their slots, or where the store is the limit.
