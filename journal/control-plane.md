# Finding the limits of scheduling and the control plane

In virtual time the cores met every aim. `bench/load` (5a25154) repeats the cases on real processes,
with a new seed each time. Several first answers were misses.

All figures are from a 32-core EPYC whose load average was 57 to 250 from other work.

## The machine

Wrong guess: that `nice -n -10` would give a run its cores. With the kernel's autogroups, nice ranks
processes only within one session: eight busy loops got 3.5 cores. One build settled 1,943 bundles a
second so, and 5,498 with the session's own nice at -10. Figures marked "starved" lack that.

## Bottlenecks

| Where | How it showed | Fix | Before | After |
|---|---|---|---|---|
| Heartbeats | 10,000 busy workers beat every 300 ms, and each beat had an answer that nobody read. Links were 78% of the scheduler's CPU | No answer; one beat a second past 2,000 workers (25bc837) | 876 bundles/s on 1.1 cores, starved | 1,943 on 1.1, starved |
| Redialling | By arithmetic, not by profile: 16,000 refused upgrades a second would meet a standby as it recovered | A standby holds a link for up to 4 s (25bc837) | Commits resumed in 7.2 s, starved | 5.6 s, starved; not measured apart from the above |
| The catalog's reads | Rewriting tables fell from 10,700 bundles/s to 5,300, with the catalog at 3.2 cores, mostly in SlateDB's point reads. Each record was read three times | Keep what was just read (082d46b) | 2.05 cores at 5,500/s | 1.45 cores |
| A small run's slot | Once in five, 20 bundles took 19 s or 242 s beside twelve users | See below (60dc384) | 242 s | 0.9 s |
| Shared calls | Twelve functions each took 200 ms in turn before a split could bite | They share the 200 ms (c494968) | Median 0.9 to 4.0 s, starved | 0.4 s |
| A revoked call | A slot says at once that an attempt has ended, but stays in its call. The small run's task waited behind it | Kill the slot if the next task has not started in 1 s (ceb605b) | 6.1 and 7.6 s, starved | 2.6 s, with calls four times as long |
| A bundle hot in CPU alone | Its first call was sized on ordinary bundles, so it could take 8 s and could not be split. It also looked stalled, and drew backups | Each task starts with a call of 5 ms (cd48d4d) | 1.35 times the ideal, 16 s redone | 1.03, none redone |

The model workers of the virtual-time benchmark split and stop in an instant, which is why it could
not show the last three.

## The small run that waited four minutes

With `--max-active 12`, the newest long run steps aside for the small one. Shares were summed over
active runs, so that run's twelfth of every shared task vanished from the sums. The other eleven then
held 7.33 slots and were due 7.33, and nobody was over their share. Slots are now counted by task.
In virtual time the same case took 262 s before the fix, and it is now a test.

Wrong guess: a task that falsely looked about to end. The numbers in the share rule gave the answer.

## Keeping records in the catalog

A write-through cache was considered and not built. A read that began before a write could end after
it, or after its eviction, and leave an old value for the core to commit against. Instead each kept
value carries the ticket that was durable when its read began, and a fixed table notes the last ticket
to write each key's hash. A value is used only if the first is not below the second.

The earlier fall from 18,500 to 5,700 commits a second was blamed on takeovers that left no time to
compact. Here the rate fell as far with one takeover, and stayed there for seven waves, so reads of
a larger state explain it without them. With the cache, rewrites ran at 7,400 to 14,800 a second, on
tables half the size.

## Memory that grew with finished runs

Over 200 runs of 21,000 bundles, the scheduler went from 281 to 719 MiB and the catalog from 489 to
1,447. To tell what they held from what the allocator kept, a throwaway wrapper around mimalloc counted
live bytes and kept a stack for about one allocation in each MiB. After 80 runs:

| MiB | Scheduler | Catalog |
|---|--:|--:|
| Cached blocks, mostly put there by a flush | 240 | 210 |
| Connections to the store, and their buffers | 15 | 140, and 220 in another run |
| All else that was live | 90 | 150 |
| Resident, but not live | 200 | 380 |

So there were three causes, and none was a map of ours.

- **The cache filled with what nobody would read.** SlateDB caches every block that it flushes, and
  keeps a table's blocks after compaction has replaced it. The scheduler reads almost nothing.
- **Reads that missed the cache had no limit.** Eight requests of 1,000 keys could each open a
  connection for every key. With 256 at once, connections still crept up to 160 MiB: each in turn
  carried one of compaction's large reads, and kept the buffer. Those now have their own pool.
- **The allocator.** Blocks that live for minutes share pages with buffers that live for a moment.

Each row is one `history` of 21,000 bundles, two or three side by side on 8 shared cores. The figures
are resident MiB after 60 runs, and the catalog's CPU seconds by then.

| Variant | Threads | Scheduler | Catalog | CPU |
|---|--:|--:|--:|--:|
| As it was | 8 | 550 | 856 | |
| As it was, without huge pages | 8 | 500 | 852 | |
| No caching on flush, 32 MiB for the scheduler, 256 reads at once, less read-ahead | 32 | 361 | 948 | 239 |
| And no huge pages | 32 | 266 | 865 | 252 |
| That, with mimalloc reclaiming pages across threads | 32 | 190 | 838 | 218 |
| That, with purging after 25 ms instead | 32 | 208 | 675 | 231 |
| That, with fewer threads instead | 8 | 197 | 722 | 207 |
| And evicting replaced tables (686d113) | 8 | 213 | 775 | 190 |
| **And purging after 100 ms** (b16cb49) | 8 | 195 | 515 | 213 |

Single readings swing by 100 MiB with the compaction under way. Eviction does not show in its row for
that reason; in the profiles it took the cache from 236 MiB to between 55 and 135.

At the full 42,000 bundles, 200 runs now peak at 309 and 947 MiB (87f5ad8). The limits cost little
with the store 25 ms away. Side by side, `cargo bench -p rebundle-catalog -- 20000 2 25` gave 12,800 and
5,709 commits a second before, for new bundles and for a rewrite from cold caches, and 12,943 and 5,367 after.

`fleet`, which needs ten cores, ran three times on 8 shared ones at a load average of 70 to 100. It got
3.5, 5.0 and 6.3 cores, and settled 2,121, 4,918 and 5,082 bundles a second, with a lease's p99 at 1,514,
652 and 110 ms. That says nothing of the aims. The scheduler peaked at 468 to 590 MiB, down from 742.

### Which cache

foyer, SlateDB's default, brings a library that spins before `main`: `rebundle --version` took 28 ms of
CPU, and takes 7 without it. SlateDB's other cache, on moka, was not tried: it does not share a load
among those who miss together, and after a takeover 256 reads want the same index. Ours is a thin
layer on quick_cache (87f5ad8). Over 60 runs of 42,000 bundles the catalog took 351 CPU seconds with
it and 434 with foyer, one run each.

### Wrong guesses

- That huge pages were most of the slack. Without them the scheduler lost 100 MiB, and the catalog
  nothing that we could see until purging was quicker too.
- That cached blocks pinned the larger buffers that they were read in. SlateDB copies them.
- That limiting reads would settle the connections. It limited their number, and not their size.

### Where the catalog's CPU goes

After 50 runs, about three quarters of a profile was SlateDB's point reads, and very little of it
compaction. A commit reads two keys. Each read sets up an iterator for every table that might hold
the key, about twelve by then, and clones several shared pointers for each. So the cost follows the number of tables,
which rises over the first 30 runs and then slowly. After 50 runs the cache held 145 to 190 MiB, of
which 18 were indexes and filters. The rest of the growth was not broken down again.

Each group is one `history` of each variant, side by side in a development build, on 24 cores at a
load average of 60 to 110. CPU is the catalog's, from its takeover after ten runs.

| Variant | Runs | CPU, s | Peak, MiB | Time for all the runs, s |
|---|--:|--:|--:|--:|
| As it was | 50 | 317 | 749 | |
| Compaction and the manifest polled each second, not every 5 s | 50 | 282 | 817 | |
| Up to 32 tables in a compaction, not 8 | 50 | 306 | 857 | |
| | | | | |
| Large tables' metadata written one at a time (38d326e) | 60 | 418 | 787 | 274 |
| **And a request's reads on one thread, not 32 to a task** (783081b) | 60 | 338 | 641 | 286 |
| 256 to a task, polls every 2 s, and at most four sorted runs | 60 | 361 | 627 | 323 |
| | | | | |
| 32 to a task | 50 | 512 | 662 | 223 |
| 250 to a task | 50 | 466 | 559 | 300 |
| **One thread** | 50 | 426 | 581 | 260 |

One thread takes 17 to 19% less CPU, and less code. It is a trade: with the cores oversubscribed, those
runs took 4 and 17% longer, and a third pair, of different builds, 27% longer. In the `commits`
benchmark the two were level, at 8,700 to 20,500 commits a second. Quicker polls would multiply an
idle catalog's requests, and fewer sorted runs stored a third more, so neither was kept.

Not built: skipping the read of a job's outcome when its bundle's holder shows that it has none. That is
half of the reads, but the recorded outcome would no longer be the first thing that a commit looks at.

Wrong guesses: that indexes filled the cache, and that level 0 piled up to its limit of 64 tables. It
averaged 5 to 8.

## Listing runs

`GET /runs` read the whole history. With 20,000 finished runs of one bundle, in a development build,
one listing was 17 MB of JSON and took 0.3 to 0.5 s. Twenty at once took the scheduler's peak from 156 to
1,270 MiB, and that grew with every run.

A request now goes back at most 1,000 runs, from a `seq` that it names. The same twenty then peak at
396 MiB, and at 440 MiB if each pages through everything. Streaming one answer was not built: it would
bound memory too, but every `rebundle runs` would still read all that ever ran.

## Still open

- The catalog's memory has a ceiling, but takes 70 runs to come near it, and 230 MiB of it is still the
  allocator's. The ceiling is a sum of limits and measured parts; nothing enforces the total.
- Indexes and filters grow with the state, inside the cache. Once they crowd out the partitions, commits
  will slow. The catalog's CPU for ten runs went from 70 s to 140 s over the 200.
- Wrong guess: that a 30 s run, with a lease's p99 at 9 ms, settled the matter. Two runs of 60 s on a
  later build gave 100 and 105 ms. A third gave 470 ms, with 24 steps of the core over 51 ms, all after
  the first 35 s. They were not profiled. The state's compaction and the machine's load are suspects.
- When every active run ends at once, slots idle for the length of the last tasks. Admitting the next
  run early would pass `--max-active`, so we left it. Since then, queued runs borrow those slots: see
  [scheduling.md](scheduling.md).
- A run that is submitted before a limit on swaps has been noticed can seal 512 jobs and more.

## The lease's tail, on a loaded machine and a quiet one

These were the figures for `fleet` while other work shared its cores.

| | Aim | 60 s | 60 s again | 30 s, `--share-scans` |
|---|---|---|---|---|
| Bundles settled a second | 5,000 | 5,439 | 5,459 | 5,398 |
| Lease, median | | 1.5 ms | 1.1 ms | 2.3 ms |
| Lease, 99th percentile | 50 ms | **105 ms** | **100 ms** | 47 ms |
| `status`, 99th percentile | 200 ms | 167 ms | 187 ms | 149 ms |
| Scheduler's peak memory, takeovers included | 2,048 MiB | 738 MiB | 740 MiB | 910 MiB |
| Load average | | 89 | 57 | 93 |

A third run of 60 s gave 470 ms for a lease and 304 ms for `status`. We suspected the scheduler's own
background work. With 16 cores to itself, at 0d3bf52, the same benchmark gave 9.7 ms and 16 ms, and no
lease took over 25 ms. So the pauses were the machine's.
