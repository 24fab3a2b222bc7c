# Splitting a bundle

A hot bundle must spread over idle slots, and a lost slot must cost seconds. Both need a function's
input cut without changing its output. The code is `crates/engine/src/sql/class.rs` and
`crates/engine/src/task`, first in 3012fe2.

## The class is proved on the optimised plan

By then `DISTINCT`, set operations and most subqueries are aggregates and joins, so few rules are
needed. From the leaves up, each node is proved local to a block, along with the columns that hold
the row's own block. Any node without a rule makes the function unsplittable. The traps:

- The padded side of an outer join is null in many blocks, so it is no key.
- A union's key must be a key in every branch. A constant branch would be repeated in each piece.
- A constant table may be looked up, but not be the side that an outer join keeps.
- `ORDER BY` holds across the pieces of one file only if it starts with the block, ascending. Other
  sorts are not split. Closing a file after each piece would allow it, but give many small files.

`tests/slot/splitting.rs` runs over 50 queries on seeded cuts of sorted and unsorted input, and
compares them with DataFusion alone on the same rows in memory.

## Claim, then compute

The compute thread claims a piece of input before it calls the function. Another thread answers a
split by giving away half of what is unclaimed, so the answer never waits for the function. A
checkpoint closes the files at a piece's end. Nothing else is needed for results to tile.

A piece starts at one row, and grows eightfold until a call takes 200 ms or gives 16 MiB. That is
what lets one small row group that is hot in CPU be split. A plain time target would drive a
function with a high fixed cost down to single rows, so the target is at least four times the
quickest call seen.

Where the reader drops rows of other bundles from a batch, the positions of the rest are unknown.
Such a batch is claimed whole, and if a split falls inside it, it is read again up to the new end.
So an unaligned, unsorted file splits only between batches of 8,192 rows.

## Blocks from files in any order

| Option | |
|---|---|
| Read the files again for each piece, filtered by block | Not built: one huge or unsorted row group would be read hundreds of times |
| Deal every bundle onto scratch disk by block | Not built: sorted input, the usual kind, would pay for it, and no checkpoint could come before the whole read |
| **Count the block column first** | Sorted input is read once and cut by the counts. Only unsorted input is dealt. Up to 2 MiB of files are just kept |

A self-join of 6 million logs, in one 512 MiB slot at 6258b03 (one run each, busy machine):

| Join keys | Input | CPU s | MB read |
|---|---|---|---|
| With the block | sorted | 4.4 | 181 |
| With the block | shuffled | 7.0 | 197 |
| Without: unsplittable, and spills | sorted | 21.2 | 406 |

## Found by trying it

DataFusion parses `TABLESAMPLE` and then ignores it: a 10% sample committed all 1,162 rows. Its
planner never looks at `PREWHERE` either. Such clauses are refused since 729c3fb.

## Why idle slots ground bundles to dust

On 200 and 400 slots, single ordinary bundles took over a thousand attempts ([scale.md](scale.md)).
The model worker had no fixed cost, so virtual time could not show it. With one (9624b45,
`cargo bench -p rebundle-scheduler-core -- straggler`), it does. This is the dozen on 400 slots with
one late bundle, over five seeds:

| Rule | Its tasks each wait 3 s for the store | It is 20x costly, and they wait 0.6 s |
|---|---|---|
| No bound | 687 to 1,165 attempts, 16.6 to 18.5 s | 32 to 681 attempts, 3.2 to 4.7 s |
| The bound at 48 attempts | 52 to 82, 6.5 to 6.6 s | 32 to 64, 2.1 to 3.2 s |
| **Split only work that halves** (215f595), with the bound or without | 2, 3.6 s | 6 to 10, 3.8 to 4.4 s |

Reading the rules showed four ways in which a fixed cost passed for work. They were removed together,
so their shares are not known.

- A task that was 2 s late with no progress was halved, and again in every round until it moved.
  Now it gets a backup and no split.
- A small piece's cost, over its tiny weight, became its bundle's heat, and heat predicted that every
  other piece was long. Heat now orders bundles, and splits none.
- The same pieces raised the run's cost of a byte. Under a sixteenth of a bundle, they now teach nothing.
- A task's pace included the wait for its first input. That wait is now measured apart, and what is
  left must be twice as long.

The price is in the second column. A bundle that is both costly and slow to start ends 1.5 s later
than under the bound alone, in a tenth of the files.

Wrong guesses:

- **That heat was the one cause.** In the first column the splits start before any piece has reported.
- **That the bound would then be needless.** Without it, a bundle that really is 400 times as costly
  becomes 424 files on 400 idle slots. It stays, to limit files.

## A lone large bundle

One bundle of 400 MB took over a second on 8 idle slots, for 2 s of work. With no results to predict
from, a task was split only on its own progress. That takes up to 550 ms to reach the scheduler, again
for each new piece, and had to foretell 2 s in all. So some runs never split it.

Now a row-wise task of which nothing is known is split by its bytes: a bundle from 256 MB, and its
pieces from 64 MB. Ordinary bundles of 100 MB still stay whole. Sending progress more often was not
built, since every busy worker would pay for it.

`bench/load lone-bundle`, in development builds of d6940ba and of this change, in turn at a load
average of 60 on 24 cores. Medians of seven, for two seeds:

| | Submit to done, s | Slot time, s | Pieces |
|---|---|---|---|
| By progress | 1.13, 1.79 | 1.88, 1.74 | 1 to 20; whole in 6 of the 14 runs |
| **By bytes, until there is progress** | 0.41, 0.52 | 2.22, 2.53 | 8 to 14 |

The extra slot time is spent only on slots that were idle. A function that reads one narrow column of
such a bundle now writes eight files where it wrote one.

## The tail

On real machines the last 5% of bundles took a third of the dozen's time, and splits and backups did
not help. Reading the rules against a model with a slow line gave three causes.

- **Hot bundles were split only once slots fell idle.** A 40x bundle is longer than the whole run, so
  most of it was still to do when the last ordinary bundle was out.
- **A backup waited four times the whole task's expected time.** For a hot piece that is minutes, though
  it waited only for one upload, when nothing was left to split. A slow machine's results also marked
  their bundles as hot, which multiplied the wait again.
- **The slow machine's idle slots got the pieces** as readily as any others.

`cargo bench -p rebundle-scheduler-core -- tail`: the dozen on 11 machines of 8 slots, one at 100 Mbit/s,
in virtual time, three seeds. Rules were switched off in a draft of b461794.

| | The last 5% | Seconds | With no slow machine |
|---|---|---|---|
| None of the three mended | 19 to 30% | 79.5, 79.6, 74.0 | 14 to 22%; 70.7, 67.3, 64.5 |
| Only hot bundles split ahead | 3 to 10% | 85.8, 76.0, 73.9 | |
| And a wait for the store is backed up after 3 s | 2 to 5% | 78.9, 76.0, 73.9 | |
| Slow workers known and backups, but no splitting ahead | 16 to 26% | 77.9, 75.0, 70.9 | |
| **All three** | 2% | 78.8, 74.9, 71.8 | 2 to 3%; 72.1, 68.5, 65.1 |

Wrong guess: that the last 5% measured idle slots. In the model most of it was slots busy with hot
bundles. Splitting ahead moves that work earlier and costs 1 to 2% here, since the run then ends on
ordinary bundles, which stay whole. It gains 2% on a dozen of 5 s. We kept it because the model's splits
are free and real ones are not, and because 95% committed now means nearly done. Leaving the pieces one
to five ordinary bundles longer changed nothing. None of this was tried on many machines.
