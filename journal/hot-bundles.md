# Hot bundles in pieces

[At full size](where-the-time-goes.md#the-first-run-on-800-slots), the hot bundles made a tail of 57 s, and a small run took 87 s. A task was [split](splitting.md) only once it had shown
its pace, and [never while the store was slow](budgeting-transfers.md). At that size it always is, so a bundle of 3 GB stayed on one slot for as long as the whole job.

## The design

| Rule | Why |
|---|---|
| A bundle of three times the usual bytes is leased in up to 16 pieces of 256 MB or more, each to all runs | Bytes are known before any task starts. Results already tile |
| It is cut no finer than a sixteenth of the work that is left for a slot | Pieces read their edges twice, and a few slots end a long run no sooner for them |
| Runs that need it whole read it apart from the others | Those are functions that cannot be split, Python that shares a scan or has a `SOURCE`, and a refresh that has [memos](sparing-bundles.md). Runs with stages have no pieces either |
| Half of a scan's tasks, and of its window, are kept for its lightest bundles. That part shrinks as the backlog grows | The catalog is the limit, and a piece gives it nothing for 15 s |
| Costly bundles never get over 60% of the slots while there are light ones | The backlog is full within seconds, and pieces on every slot would outlast it |
| In a large scan, pieces wait until no run has joined for 3 s | Each run that joined had them all cut and read again |
| Small runs may have a quarter of all that is under way, whatever their own window says | That window closed on a queue which others had made |
| A small run's stalled task is backed up though no slot is idle | Beside a long run none ever is |

Before, seven leases in eight were light while under 4,000 jobs waited. A count of leases says nothing of slots when one task lasts as long as fifty others.
The rule was also off until costs were known and the shrink guard had lifted, which is when a large cluster fills its slots.

## In virtual time

`cargo bench -p rebundle-scheduler-core -- main` has 800 slots, twelve runs, 42,000 bundles of which 65 have 2 to 4 GB, and three workers at 40% speed. The catalog needs 173 s, and the store 143.
Each figure is one run. This table is from before the cap of 60% and the wait for more runs.

| The store's queue at twice its load | | All, s | From 90% | Last hot task | Catalog under half its rate |
|---|---|--:|--:|--:|--:|
| 0.3 s, so no window | Before | 182.6 | 17.9 | 115 | 8 |
| | After | 181.7 | 19.0 | 34 | 2 |
| 1.5 s, so a window | Before | 197.9 | 34.6 | 198 | 22 |
| | After | 179.9 | 17.9 | 31 | 4 |

The last tenth cannot take less than the catalog's 17.3 s. The model's pieces read no byte twice, and its slots are never killed.

What each rule gains by itself:

| Left out | Scene | With it | Without |
|---|---|--:|--:|
| The wait for more runs | Runs start 0.5 s apart: tasks on hot bundles; runs in each; hot jobs not committed after 50 s | 725; 12; 0 | 5,031; 6.1; 572 |
| The cap of 60% | Jobs committed after 50 s, with that wait | 138,000 | 127,000 |
| Light bundles, or only their part of the window | 384 slots and 47 hot bundles: one run's commits after 7 s | At least 450 | 384 |
| The small runs' quarter | 64 bundles beside pieces on every slot, with a window, s | 3.3 | 18.3 |
| Their backups | One task of 20 waits 80 s for its input, s | Under 6 | 81 |

The 87 s were never traced. The last two rows are the two ways to them that reading the rules showed.

## On real processes

The twelve mixed models on twelve bundles, one of which has most of their 1.5 GB. The stand-in takes 15 ms a request, and no worker has a cache.
These are test builds on four cores of a busy machine, one run each. The runs that are marked were compared with Polars' answers, and all 144 bundles were right.

| | Slots | MB/s a connection | Seconds | MB read | Highest peak of a slot, MiB |
|---|--:|--:|--:|--:|--:|
| Before | 8 | 4 | 79.1 | 2,365 | 445 |
| In pieces, checked | 8 | 4 | 24.5 | 1,933 | 419 |
| In pieces | 2 | 10 | 20.1 | 1,374 | 430 |
| In pieces, checked | 2 | 4 | 42.6 | 1,427 | 402 |
| The same, with a scan's requests joined, checked | 2 | 4 | 46.0 | 1,286 | 406 |

No slot was killed, so [its budget](slot-memory.md) was left as it is.

**Wrong guess:** that a part which follows the backlog is enough. A backlog of ten seconds is full before the first piece has ended.

**Not built:** taking the costliest ordinary bundle while hot ones are at a cap. It needs a third end to a scan's order, and leaves the catalog waiting for large ordinary bundles instead.

**Still open:** if an unsorted file is one row group, each piece may read all of it. The listing does show [files that overlap](bugs/pieces-read-overlapping-files-again.md),
and [row groups that do](bugs/pieces-read-an-unsorted-file-again.md).
