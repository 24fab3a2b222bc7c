# What a request costs on a large table

The catalog and the scheduler each decide everything in one loop, so one long turn delays every user.

In 0.5.0, one rerun of 420,000 tiny bundles made its first commit after 247 s, and another user's 20 bundles waited 202 s.
Twelve reruns of 42,000, with the store 25 ms away, had committed 1,408 of 504,000 after 228 s. Each is one run on 8 shared cores.
The open, the pages of digests and the release each decoded every bundle of the target in the catalog's loop. The scheduler resent
a request after 2.5 s, and each copy scanned again, so the queue grew by itself. Earlier benchmarks missed it: they all wrote new tables.

## Options

| Option | Finding |
|---|---|
| Only resend less | Ends the feedback, but twelve reruns still held the loop for 19 s on a near store |
| Run any long transaction on a snapshot, and check its reads afterwards | Not built. An open reads the table's record and two counters, which other runs keep changing, so it might never pass |
| **Summaries by range, kept by each swap** | Chosen for who holds and made which bundles, and their rows |
| **Long reads: only the costly part runs on a snapshot** | Chosen where an answer needs a record for each bundle |
| Hold the reply until the long read ends | One control request is in flight at a time, so every other submit would wait. The call is answered "not yet" instead |

**Summaries** are a tree of three levels, with 64 bundles in a leaf and 64 leaves in a node. A swap rewrites its leaf, and the
levels above only if their outline changes. That is the cost: up to one more record written for each commit.

**A long read** is named by its arguments, and by a count that rises whenever its answer would be outdated. Tries with that name share one
read. A first draft checked only undos, and was outdated by any run on the table. A check that takes over a minute would then never end on a
table that is appended to each minute. So only runs on the undo's own bundles count. We still fell into that trap once: an update waited
for the reach of another that was still committing. A run that is resumed after a later update of its blocks can still cause that wait.

**Resends** keep their ID and join an original that is queued or not yet durable. They wait 2.5, 5 and then 10 s. A call that was put
off is tried again after 0.25 s, doubling up to 2 s, or sooner along with another user's call. A resent commit already joined its file checks.

## The catalog's loop

Records read in the loop, from `catalog-core/tests/core/costs.rs`, on tables that one run wrote. These were counted when the
summaries served all but coverage, which shows what a remaining scan costs. The test now demands equal counts in every row.

| | 500 bundles | 9,000 |
|---|--:|--:|
| Open a rerun; its first digests; its release | 9; 6; 7 | The same |
| A run of 20 bundles; its rollback | 229; 376 | The same |
| Open a run that reads the table | 517 | 9,017 |
| Publish | 2,547 | 45,047 |

Below, *history* is a few records for each run of a table, and *summaries* is the root and a node for each end of a range.

| Request | In the loop | Beside it |
|---|---|---|
| Commits and asks | A few records for each of up to 500 jobs. History, for updates, undos and repairs | File checks |
| Describe | Its tables. History and summaries for a redo | A redo's search for copied bundles |
| Open a function | History and summaries of its target and sources | The erasure rule; a stopped update's bundles |
| Open a rollback or a restore | History and summaries | Each bundle's due rows; a stopped run's bundles |
| Open a repair | Its run and table | The plan |
| Release | Summaries, and a sum over the results held back | |
| Digests | Its run and table | A page of 8,192 bundles |
| Close; close others | Summaries; a record for each open run | |
| Reserve, withdraw, resume, faults, swept | A few records each | |
| Offer or withdraw uploads; record censuses, checksums or digests | A record or page for each item sent | |
| Import; its undo | [The pages that change](shared-listings.md), and the name's last 100 edits | Checks; cutting pages |
| Publish, drop; their undo | History and summaries | File checks; the erasure rule |
| Expire | 1,000 steps, one version's own pages, or 32 pages of a purge | |
| `table`, files, listings, Iceberg, garbage | Nothing | All. `table` reads history and summaries |

Long reads of 2,000 records in all stay in the loop, for each request, so a small run takes no extra round trip.

## The scheduler's loop

It reads no records. What grows with a run is work in memory.

| Event | Work |
|---|---|
| A result, heartbeat, reply, durable write or closed link | For each job or task that it names |
| Tick | For each worker and unclosed run |
| Submit, describe, status | For each unclosed run, or range of blocks |
| A run starts | 4,096 bundles a step are weighed and ordered. Until that ends, "costliest first" holds only among those so far |
| An undo starts | 4,000 jobs are sealed at a time |
| A page of digests | 8,192 insertions. After the last, a sample is chosen from at most 8,192 bundles |
| A listing arrives | One pass over its files |
| The shrink guard lifts | Seals all that was held back: usually a tenth of the run, and at worst all |
| Cancel, end, resume, `status --bundles`, a function that fails from the start | One pass over the run's bundles |

## Against 0.5.0

Twelve reruns of 14,000 bundles, for their first 60 s, by [this method](figures-of-0.6.0.md#twelve-reruns-at-once). One driver ran release
builds of 3973e37 (0.5.0) and 8239ffcd in turn, with a new seed and no warm-up. These are all the runs, in order. No row was wrong in any.

| Build | Bundles a second | Slowest submit, s | Slowest first commit, s | Other user: median, worst s | Catalog: CPU s, peak MiB | Scheduler: CPU s, peak MiB |
|---|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 1,014 | 9.4 | 34.5 | 3.3, 22.2 | 52, 368 | 28, 591 |
| New | 1,616 | 2.6 | 7.5 | 4.4, 6.1 | 71, 612 | 21, 245 |
| 0.5.0 | 1,191 | 6.0 | 30.8 | 3.3, 24.7 | 51, 339 | 25, 626 |
| New | 1,332 | 4.2 | 9.8 | 3.3, 6.2 | 69, 560 | 18, 215 |
| 0.5.0 | 924 | 7.8 | 36.6 | 4.2, 23.5 | 42, 363 | 24, 632 |
| New | 1,412 | 2.6 | 9.5 | 3.2, 9.0 | 72, 552 | 19, 238 |

At this size the long stall is gone: the other user's worst wait fell from 22 to 25 s to between 6 and 9. But no aim for speed is met
in all three runs, and the catalog's peak memory is 1.5 times as high. Nothing was profiled, and no change was timed by itself.

- **The size is a third of the aim's**, to fit the time. At it 0.5.0 recovers by itself, so its jam of minutes was not reproduced.
- **The rates count different bundles.** 0.5.0 committed fewer, yet its tables ended with 1.51 to 1.52 million rows against 1.44 to 1.45.
  So it had put back more of the lost rows, and the median rate's gain of 39% does not show that whole reruns end sooner.

[The profile](reruns.md) came later.

## What still grows

- The last three rows above. They have not been timed on 540,000 bundles.
- While a run is half done its commits lie all over the table, so a question about all of it reads a leaf for each 64 bundles.
- History grows with a table's runs.
- A first import, or one that replaces every file, stores all its pages in one turn.
- A publish of a table that was staged in an earlier bearer of the name can read a job for each bundle, if a run there stopped or kept its rows.
