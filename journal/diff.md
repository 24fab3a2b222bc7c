# Comparing two versions of a table

To check a fix, an analyst had to run it into a scratch table and write a full join, which took 1.3 GB of their own memory for
3.7 million rows. Only the chosen options were built, and their costs are counted, not timed.

## Where it runs

| Option | Finding |
|---|---|
| A run of generated SQL into a scratch table | Gets leases and retries for nothing. But it needs the right to write, leaves a run and a table behind, and cannot read a replaced version or a bundle that one side lacks |
| A kind of run with no target | Every rule about sealing and settling would need an exception |
| The client sends pages of files to compare | A user could have workers read any object that their keys reach |
| **The scheduler's server hands bundles to workers, beside the core** | Nothing is stored, so a takeover starts it again. The core and the simulator are untouched |

A comparison borrows a whole slot. A process of its own would have been simpler, but would be memory that no operator had
given to the worker. Nothing pins the files: replaced ones are retained for days, and one that has gone is an error.

## How rows are matched

Sorting or joining the rows themselves would spill all their bytes.
So each row is reduced to 88 bits of a keyed hash and its place in the scan. Each side is sorted, through scratch
if need be, and the two are walked together. Ten million rows are 160 MB, however wide. The key is drawn for each comparison, so among
100 million rows two collide with a chance below 2^-35.

My first plan was to spill by ranges of the hash. One row that is repeated ten million times defeats that, and not a merge.

## Which columns changed

Without a key, no removed row is known to have become a given added one. So a column is compared by itself, as a multiset of
block and value. A sum of hashes tells that in the first pass, but once one row has gone, it names every column. So where the
counts differ, the differing rows' values are matched as rows are, and a column has changed only if each side has a value
that the other lacks. Values that only trade places within a block show in the counts and samples, but name no column.
