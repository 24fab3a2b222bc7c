# Settling at the roofline

After [pages](state-in-pages.md) and [the window](commit-window.md), a profile of release builds showed no single cause left. The loops were busy with repeated work, and all else was
round trips to the store.

## Rooflines

| Work | Bound | Why |
|---|--:|---|
| A dozen reruns, with 350 requests a minute | 2,917 a second | 500 jobs a request. Asking again after 2% of lost replies leaves 2,859, and every other request takes 500 more |
| A hundred mostly empty reruns | 21,000 a second before, 36,000 now | The scheduler's one loop, at 48 µs a job and now 28. The catalog's went from 39 to 23 |
| An idle small run, with the store 25 ms away | 1.0 s | About 37 round trips in a row, from 50. Eleven write Iceberg's metadata, which a command waits for, and four read tokens |
| A takeover | 3.5 s | Three polls of the lease, and about 100 round trips to open the state |

## The changes

| Change | What it saves |
|---|---|
| Opens, closes and other calls ride in a full request of commits, within its 500 | Each took a whole turn of a choked catalog. Jobs a request went from 382 to 432, over a run of 25 s |
| A change's mark goes beside its look for a successor, and a confirmation's look beside its write | One round trip of three, and one of two. A read-only request makes no mark |
| The scheduler confirms its term while it answers, and not afterwards | A round trip for each status and wait |
| While a write is in flight, the scheduler gathers changes to 32 pages or more | Encoding pages was a quarter of its loop |
| A long scan goes by classes of cost, and within each in block order | Neighbours share pages in both states, and blocks of the catalog's cache |
| Runs and queued jobs are in hash maps | Comparing IDs was 11% of the loop |
| A commit with nothing to check is ruled on once, and not twice | Half of the catalog's rulings. If it turns out to need a look, the request begins again |
| Kept and restored files are read before the commit is sent | No request waits for them. The catalog still judges each at the swap, from what it has been told |
| Once a run has 320 files for the catalog to look up, its next wait for that verdict | With slow lookups, all that was sealed meanwhile queued at the catalog: 8,000 files, or 11 s |
| A bundle's files are sought only as far back as the widest file reaches | 13% of the scheduler's loop |
| A request that a later one has passed is asked about 0.4 s after replies stop | A lost reply at a run's end cost up to 2.5 s |
| Blocks of 16 KiB, a cache that is filled after a takeover, and reads of its own for the catalog's loop | That loop stood for 2 s behind the reads that are made ahead of it |
| A slot digests lazily and reports empty results together. A worker finds an acknowledged result at once | Together, half of the workers' CPU time for an empty job |

They were built and timed together, so the right column is from profiles and counts.

**An early read grows old.** At first its verdict stood for an hour. An independent test deleted a file while the commits were held up, and a rollback then put it in place of sound rows.
A verdict then counted for 15 s, which a full backlog needs. Before early reads, that gap was one request long, or up to 5 s. Now a verdict counts for 2 s. With each answer of the catalog,
the scheduler has the verdicts of its next three requests renewed by a lookup, which sees every deletion and overwrite. While commits are held up no answer comes, so the files are read again.

| Other option | Why not |
|---|---|
| A lookup at the commit | Each request in a backlog would wait for the store |
| Read again to renew | A choked rerun that changes nothing would read its tables twice |
| Read only once a job's turn is near | Reads of large files take longer than three requests, so the line would need a second kind of turn, with its own fairness |

What is left: damage in the last 2 s, and in a moving backlog damage of the store's own disk, with the same ETag, in the last 15 s. A worker's lookup of a new file is not renewed, since that would double
the main job's lookups. It had no bound, and then counted for 25 s. Both gaps were [narrowed later](looking-late.md).

**Why a mark may go early.** A mark of a write that a successor lacks would halt that successor. So it goes beside the look only for 1.5 s after a renewal of the lease was *sent*, when no
standby can have claimed it. The answer waits for both, as ever. With a clock that runs wrong, *and* a store that lets a write past a fence, the successor halts, and nothing is lost.

## Measured

`bench/settling.py`, with `--bundles 6000 --bundles-per-file 20 busy` and `--bundles 5000 reruns`. Release builds on 8 cores of a loaded machine, with 32 slots, once each. All rows were right.

| | Before | After |
|---|--:|--:|
| A hundred mostly empty first runs, bundles a second | 22,770 | 40,040 |
| Their reruns, with the store 25 ms away and replies lost | 15,470 | 24,420 |
| State for each of those jobs, with garbage, bytes | 203 | 132 |
| A small run meanwhile: median and worst, s | 6.1, 10.0 | 4.6, 5.3 |
| From a kill to 4,000 more commits: catalog and scheduler, s | 11.2, 8.2 | 7.4, 6.5 |
| The dozen, without the limit on requests | 3,726 | 4,439 |
| The dozen, choked | 2,187 | 2,386 |
| An idle small run, s | 1.34 to 1.52 | 1.02 to 1.09 |

That build lacked the wait for first files and the shorter search. With them, on a virtual machine with 32 AMD EPYC cores and 64 slots, once each, and with no run of the build before:

| | Measured | Aim |
|---|--:|--:|
| `--bundles 14000 busy`: first runs and reruns, bundles a second | 62,060, 34,910 | 25,000 |
| State for each of those jobs, with garbage, bytes | 47, 139 | 50: **missed** by reruns |
| A small run beside the reruns: median and worst, s | 4.5, 5.2 | 3: **missed** |
| From a kill to 4,000 more commits: catalog and scheduler, s | 8.2, 7.6 | 6: **missed** |
| `--bundles 42000 reruns`, choked | 2,714 | 2,750: **missed** |
| A small run meanwhile | 3.6, 7.7 | 3: **missed** |
| The same without the limit | 4,322 | 8,000: **missed** |
| A small run meanwhile | 7.8, 12.2 | 3: **missed** |
| An idle small run, s | 1.08 | 0.7: **missed** |
| The peaks of the catalog and the scheduler, MB | 1,158, 417 | 2 GiB |

The rows of these reruns were right. Our own time limit ended the benchmarks before the check after the takeovers, the unchanged pass and `gray`'s slow lookups. Those last
were at 24% of the calm rate before the wait for first files, on 1,500 bundles, where the aim is 70%. Neither 144,000 nor 540,000 bundles were tried.

**What stands in the way.** The unlimited dozen was not profiled at that size. Its 64 slots each wait 25 ms for a read and again for an upload, so they may be the limit. A small run's five
requests each take as long as a full one, since they share its durable write. A takeover is 1 s of lease, 2.5 s of opening, and up to 3.5 s of cold reads. The reruns' bytes
include the log, which is collected after minutes, and results that were held back.

## A stale window

A log of the backlog, second by second, showed what the totals had hidden. A choked dozen often settled 1,500 a second for half a minute, with no request in flight at times.

1. The window had grown to between 28 and 46 under an earlier run with no limit. Another user's small runs kept the link from ever being idle for the 10 s that reset it.
2. The next backlog sent all of that at once. The catalog queues 17, and refused the rest.
3. The gap between requests was then taken from two noisy spacings of answers, at about twice the true one, and eased by 1% an answer.
4. Under a gap the queue is short, so the unused window went on growing. When the gap ended, it could flood the catalog again.

Now a window halves for each 2 s in which under half of it is used, and at a queue of 0.5 s. A refusal ends it, and it does not grow under a gap. The two dips of [the main job](where-the-time-goes.md#the-first-run-on-800-slots)
look like this, but were not traced.

With this and the next change, the choked dozen of 7,000 bundles went from 1,841 to 2,423 a second. Each ran once, on 8 cores of a loaded machine, with 64 slots.

## Short runs count requests

Twelve reruns of 48 bundles took 0.7 s with 10 requests, 1.0 s with 12 and 1.6 s with 15. That is the limit's 171 ms for each after the first six. Five or six were commits, since their size began at 64 and
doubled. It now grows to six times what the catalog has just taken. A limit on swaps grants 2 s of its rate at once, so what the next request leaves unresolved takes 12 s at most, as for the first.

The dozen of 200 bundles in virtual time, under the standard faults with 24 seeds, in ms:

| | Submitted at once: mean, worst | Over 1.2 s: mean, worst |
|---|--:|--:|
| Before | 4,676, 5,237 | 5,947, 6,197 |
| **Sixfold growth** | 4,622, 5,012 | 5,938, 6,152 |
| A part-filled batch passes a lone request that is overdue | 4,628, 4,912 | 5,977, 6,682 |
| Both | 4,620, 5,007 | 5,949, 6,297 |

Passing added nothing, and was removed. Small runs' asks now go before others', which was not timed. The 19% by which twelve small reruns had seemed slower than 0.7.0 did not come back
in three alternating rounds: 1.73 s (1.54 to 2.41) against 1.83 (1.50 to 2.42). One or two more requests, or one lost reply, make that much.

**Wrong guess:** that slots starve the stand-in and the leaders on one machine. With the slots at `nice` 5, the unlimited dozen settled 3,397 a second against 3,793, once each, and small runs were no quicker.

## The busy day at full size

`--bundles 144000 --bundles-per-file 20 --no-takeovers busy` at first settled 5,684 jobs in 100 s. Files of over 16 bundles were searched one by one for each bundle of each run, which was 88% of the scheduler's loop.
They are now found by their width. Even with narrow files, the hundred runs filed 400,000 bundles in each step and settled little for 20 s, so they now share 49,000 a step.

One run after both, with 32 slots, on 8 cores of a loaded machine. All hundred tables were right after the reruns.

| | First runs | Reruns, with the store 25 ms away and replies lost |
|---|--:|--:|
| Seconds | 367 | 564 |
| Bundles a second | 39,270 | 25,530 |
| Each job in the scheduler's loop; the catalog's, µs | 24; 12 | 30; 26 |
| State for each job, with garbage, bytes | 69 | 184 |
| Peak of the scheduler; the catalog, MB | 331; 812 | 1,005; 1,525 |
| A small run: median and worst, s | 2.6, 5.8 | 5.8, 18 |

The reruns' first 95 s settled 9,000 a second, with up to 446,000 in the backlog once the shrink guard let them go. They then ran at 35,000, with the scheduler's loop full. The last 45 s came after the last commit, while large tables' metadata is written in turn.

Twelve tables of 540,000 bundles, 97% of them empty, ran once at 35a51669, on 32 cores beside the whole test suite. Their first runs took 241 s and their reruns 332, after which all twelve were right.
The scheduler peaked at 414 MB and the catalog at 1,178. The scheduler's loop was busy for 93% of the first runs and 67% of the reruns, so it is the next limit. A small run took 3.9 s at the median and 55 at worst, which was not traced.
With rows in every bundle, that size is untried.

## What stands in the way now

| Aim | Measured | Why |
|---|---|---|
| The choked dozen at 2,750 | 2,588 at 42,000 bundles, on cores that other work shared | The first minute was slow, while the machine was at its busiest. The next two settled 2,845 a second, of the 2,859 that lost replies allow. Two users ran small runs, the slowest in 16 s |
| The unlimited dozen at 8,000 | 3,793 on 8 cores, before these changes | A job takes 1.5 ms of CPU: 0.9 in workers, 0.3 in the stand-in, 0.3 in the leaders. So 8,000 need 12 cores. The loops allow about 9,000, and half of the catalog's is reads of the state |
| A small run in 3 s | 3.4 s at the median beside the choked dozen | Four requests in a row each wait about 0.45 s for their turn and write. A lost reply adds 2 s. Where cores are short, each durable write takes 0.3 to 1 s |
| An idle one in 0.7 s | 1.0 s | Tokens and the reservation 0.12, the submit 0.3, the run 0.3, and Iceberg's metadata 0.33 |
| Slow lookups at 70% | 69.5%: 3,330 against 4,791, on 4,200 bundles | |
| 50 bytes a job; a takeover in 6 s | 184; not measured again | As [above](#measured) |

## Not built

| Option | Why not |
|---|---|
| Several writes of the state in flight | It would save half a write's time, under load only. The log's mending and the marks count on one |
| Leases and messages in ranges | A task is one bundle of up to 128 runs, so its lease is already shared. Decoding all messages is 3% of the scheduler's time. Ranges of bundles would also need each slot to hold a queue that others can take back |
| Sharding | Neither loop is the limit at 25,000 a second |
| [Packing](packing.md) | See there |

**A wrong guess.** A stall at the start of unchoked reruns looked like cold reads of the state. It was each run's first files, which the catalog looks up itself, in a window that was still wide from the last runs.
