# Large unchanged reruns read files twice, and slowed down

**Found by** `bench/settling.py reruns` on 10,000 bundles: 34 s against 27 in 0.8.0, with 1.86 requests of the store for each job against 1.05.

**Cause.** A look that took over 1 s gave up its place in [the line](../looking-late.md), also if it was only waiting for a worker. So while the readers were the limit, some 15,000 readings piled up.
When the catalog became the limit, they all reached a line that is meant for 2 s. There they grew too old, and the catalog read them again inside the requests, behind the same pile.

**Wrong guess:** that the count of requests was the fault. It is about 1.05 while the readers are the limit, and 1.7 or more while the catalog is, since each reading is then renewed by a lookup. Both releases gave both.

**Fix.** A look keeps its place while its run's readings wait for a worker. A reading that is too old to renew is repeated before its commit leaves, as a lookup was.

| Not chosen | Why |
|---|---|
| A look gives up its place only once a later one has ended | Large files on many workers need more readings under way than the line has places |
| A commit that has queued at the catalog renews its reading by a lookup | Built, and taken out. At 60 requests a minute, a file that had been damaged for 5 s was then put back |
| Let a reading count for longer | It widens the time in which a lost file is swapped in |

One run each on 10,000 bundles, on four cores of a machine whose load was 80 to 160. The seconds say little. The last two builds still had the renewal that was taken out.

| | Seconds | Commits that outwaited their look | Requests a job |
|---|--:|--:|--:|
| 0.8.0 | 65 | 7,862 | 2.02 |
| Before: a release build, and a test build | 73, 74 | 26,329, 13,957 | 2.06, 1.67 |
| This fix, in a test build | 55 | 1,387 | 1.74 |
| And [the next](busy-catalog-taken-for-choked.md) | 62 | 379 | 1.68 |

**Tests.** `readers_that_speed_up_do_not_flood_the_line_with_readings_that_grow_old`, where 6,416 of 48,000 files were read again and now 167 are, and `no_request_waits_for_a_file_to_be_read_again`.

**Cost.** None was seen. `readers_of_large_files_are_kept_busy` holds the rate of slow readings.
