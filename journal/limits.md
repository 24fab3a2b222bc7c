# Limits on what one user can take

Four dry runs of a 1.7 KB query held every place for checks. 300 readers of a table of 42,000 bundles
took the catalog past 4 GiB, and 400 submits of 4 MiB did the same to the scheduler. `gc` did not end
on 420,000 bundles. Each request was within its own limit, and nothing bounded their sum.

Figures are CPU seconds and peak memory of a partly optimised build on a loaded machine. Only the
chosen options were built.

## Sharing

| Option | Verdict |
|---|---|
| One semaphore for each resource | What the checks had. One user's backlog is ahead of everybody |
| A rate for each user | A request's cost varies a millionfold, so no rate is both safe and generous |
| **A semaphore for each user, in front of one for all** | Chosen: `FairSemaphore`. Its units are places or bytes, and one user is ahead of the next by a share at most |

A large body waits in its socket, and is never refused with a 429: unread, it may be the second try of
a submit that was accepted. With 400 submits of 4 MiB the scheduler now peaks at 810 MiB.

Queueing alone would serve 300 readers of one table one listing each. A cache would keep listings that
nobody wants, and slow readers would keep evicted ones alive outside any bound. So readers share an
answer only while one of them needs it, and it holds its credit until the last byte is sent.

| 300 requests at once, from 10 users | 4,200 bundles | 42,000 bundles |
|---|---|---|
| A table's files (shared) | 0.4 s, 128 MiB | 1.6 s, 183 MiB |
| Its coverage (shared) | 0.3 s, 145 MiB | 0.5 s, 179 MiB |
| An Iceberg load | 0.5 s, under 100 MiB | 0.8 s, 142 MiB |
| Its details (not shared: they depend on other tables) | 5.9 s, 533 MiB | 44 s, 535 MiB; 86 refused after 45 s |
| A run's map (not shared) | 5.9 s, 250 MiB | 42 s, 291 MiB; 104 refused after 45 s |
| One `gc` after a drop | 0.26 s | 3.1 s |

One bundle in 18 had a file. 420,000 bundles were not measured.

## Collection

A purge deleted the first 1,000 records of its table, again and again, and each scan stepped over all
the tombstones so far. It now stores where it stopped. A test counts the tombstones that scans pass.

That alone left 40,000 files at 18 times the CPU of 5,000 (5.75 and 0.32 s). Each batch also made two
scans that could find nothing, and each file of a purged table cost a read of its job. Both are gone, which
gave 3.35 and 0.18 s, still 19 times.

We suspected the listing, but the stand-in store grows with the job (12.7 and 1.5 s). `perf`, cut into
half seconds, put most of the catalog's time in the purge, fetching and decoding blocks. Each scan for
1,000 records read up to 4 MiB ahead in every table of the state that its range touched, and threw the
rest away. A state of 5,000 bundles is mostly still in memory, and pays little of that.

A scan with a limit now reads ahead 256 bytes for each record that it wants, one request at a time.

| Read-ahead for 1,000 records | `gc` of 5,000 | Of 40,000 | Bytes fetched to page through 5,000 stored records |
|---|---|---|---|
| 4 requests of 1 MiB | 0.21 s | 2.62 s | 3.4 times their values |
| **1 of 256 kB** | 0.22 s | 2.23 s | 1.3 times, and the same for 40,000 |
| 1 of 100 kB: more round trips, and commits wait behind them | 0.23 s | 2.20 s | Not counted |

These are single runs of one binary, side by side. The ratio is noisy, since it divides by about 20
clock ticks: the old read-ahead gave 12 here, and 19 and 21 in other builds. So the test counts bytes.

Small requests are slow for large records and long runs of tombstones, and a scan cannot see the latter.
A page that takes over a second therefore starts again with the full read-ahead. Caching what scans
read was not built: it would push out what commits need.

## Reservations

A refused submit leaves its reservation. Expiry by age would need a clock, a scan, and still no bound
on a day's flood. Each user has a ring of 10,000 instead, and a new one voids the oldest.

## SQL

What planning cost in 0.1.0:

| Shape | Cost | Now |
|---|---|---|
| `v + v + ...` | 0.2, 1.6 and 17 s for 100, 250 and 500 terms | Refused past 256 deep |
| `v = 1 OR v = 2 ...` | 0.3 and 0.9 s for 1,000 and 2,000; by halves, 0.25 s for 5,000 | Regrouped by halves: 0.14 s for 1,000, 0.86 s for 10,000 |
| `UNION ALL` | 1.0 and 3.4 s for 500 and 1,000 | Refused past 2,000 `SELECT`s |
| Nested `coalesce`; a `WITH` query used twice by the next | Doubles at each level | Counted as written out, before planning |

A limit on the text's length would miss the last row, and refuse a harmless list of 90,000 addresses.

We guessed that counting copies in the text would catch all doubling. But a `WHERE` above 30 steps of
`SELECT v * v AS v` passed 1 GiB, since the optimiser writes each step into the condition. Keeping
the condition above a `SELECT` list that would enlarge it failed: the query still passed 6 GiB, probably
since the physical optimiser moves it again. So it is refused once it would have 250,000 terms.

## What is left

- Two users together can fill a resource, until their requests reach a deadline.
- Many expressions, each near the limit on depth, are stopped only by the 2 minutes.
- Planning in `query` has a deadline and no limit on memory. It runs on the user's own machine.
