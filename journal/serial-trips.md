# The trips around a run

## The problem

Of a small run's 33 serial trips to the store, 14 came after its last commit. [On 800 slots](where-the-time-goes.md#the-first-run-on-800-slots), twelve runs
returned up to 14 s after the last upload. Each table had 42,000 files, and the slowest 1% of uploads took 17 times the typical one.
Beside twelve first runs of 10,000 bundles on one machine, the worst small run had risen from 4 s in 0.7.0 to 12 s in 0.8.0.

All times below are of **one run each, in test builds, on four cores of a machine whose load was 50 to 120**. The counts are surer than the seconds.

## Metadata

The trips are counted from the code, for a rerun.

| Change | Gain by itself |
|---|---|
| The writer takes no confirmed moment to learn that it has work | 1 trip |
| It asks for the generation that it remembers together with the listing and the hint, and confirms its term meanwhile | 2 trips. A new table also skips two reads that could only give 404, each with a listing to prove it |
| The last manifest list is read while the manifests are written | 1 trip |
| The hint is replaced on the ETag of that first listing | 1 trip |
| Whoever waited behind a write takes its result | 2 trips |
| A description of a table confirms the term once, and checks the remembered generation in one trip | 1 trip, or 2 if it did not have to wait |
| Each table has a lock of its own | Sixteen were shared, so twelve tables nearly always had a pair that wrote in turn, and a small table waited for a large one three times in four |
| Large tables no longer take turns until a reader asks | They begin at the commit. The bound on files in memory stays |
| 32 manifests of a table go at once, and a late one is [raced](racing-uploads.md) under another name | 3 rounds for 6. A copy leaves after 1 s, where a process used to send one at a time, after 2 s or more, to the same machines |
| A snapshot that is as many steps from the last as its table has bundles is written whole | Those steps are not read. For 42,000 files, reading took 0.64 s in place of 1.2 |

Five trips are left: the listing, the manifests, their list, the document and the hint. Each of the last four names only what the store has acknowledged.

With 42,000 files in each of twelve tables, the commands returned 1.2 to 2.9 s after their runs had ended. The old design was not timed at that size here.

Two things make this safe. A generation is never older than the last, because the term is confirmed after the last was written. So if the listing shows
any but the remembered one, it is confirmed again. And the hint never goes back, because its ETag is from a listing that had no later generation.

| Not chosen | Why |
|---|---|
| Keep the last document and list in memory | It saves one trip, but would build on files that the store may have lost |
| Write the list beside its manifests | A raced manifest changes its name |
| Race the document | Its name is its generation. A late one is still sent again under that name, and counts only if acknowledged |
| Write manifests during the run | Commits are scattered, so nearly all change in the last seconds |

## Snapshots

A snapshot of the state used to wait for the write in flight, and beside large runs there always is one. A submit takes about nine, one after another.
The writer now keeps the snapshot from before its group, and readers take that until the group is durable.

## Small runs

A trace showed no lock or line. A small run waits for about twelve durable writes in a row, each behind the group that is in flight. Beside the large runs,
a group took up to 0.7 s. The stand-in took all requests in one queue, and each step of the state's PUT waited behind the slots' uploads.
0.7.0 queued there less, probably because its slower catalog held the slots back: its backlog reached 21,590 jobs, against 5,598.

| Beside twelve first runs | Median, s | Worst, s | The catalog's mean write, ms |
|---|--:|--:|--:|
| 0.7.0 | 5.2 | 6.8 | 71 |
| 0.8.0 | 6.2 | 11.1 | 111 |
| The new metadata and snapshots | 6.5 | 7.7 | |
| And the status of a done run waits for no later writes, which saves two groups | 5.3 | 7.0 | 99 |
| That, with 64 young lookups at once on each worker. Not chosen | 4.6 | 8.4 | 108 |
| That, with 16. Not chosen | 4.7 | 8.2 | 97 |
| That, with the state on a second stand-in, to prove the cause | 3.2 | 3.8 | 57 |
| **That, with threads apart for the stand-in's private bucket** | 3.1 | 5.1 | 55 |

The last row had the highest load. The large runs took 49 to 59 s in all rows, and the rows were right wherever they were checked.

**Wrong guess:** that the workers' bursts of lookups, new in 0.8.0, filled the store's queue. Spreading them changed nothing.

## Before a large rerun's first lease

Twelve reruns of 42,000 bundles were accepted after 1.6 s, and then fetched 68 MB of digests, four pages to a reply. That took 19 requests in a row, and any lost reply costs 2.5 s.
A bundle now takes about 30 bytes in place of 130, and the catalog reads 64 pages at once in place of 16. That makes 12 requests. **Here it saved no time:** the last page came after
4.7 s and then 5.1 s, since four shared cores had to decode 504,000 records. With a core for each page being read, the count of bytes allows about seven requests.

| Not built | Why |
|---|---|
| Lease before the digests are here, and hold the results | It hides only the first task's time, and no commit could leave sooner than the last page |
| Store digests apart from the files | It needs a migration, and a second record for each swap |

## What stands in the way

- Beside choked reruns through a store 25 ms away, the worst small run took 10.3 s, against 11.6 before, on the same four cores.
- Each change's mark goes to the data bucket, and still waits in its queue. So does the whole state, on any other store that it shares with the data.
- The small run that took 87 s on 800 slots was not reproduced.
