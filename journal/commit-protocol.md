# The commit protocol

## The problem

The users' catalog loses 2% of its replies and chokes at 350 commits a minute. A dozen runs need 70
bundles a second, and we aim for 5,000 through a healthy catalog. Each bundle must be swapped
exactly once, and an older run must never overwrite a newer one.

## What others do

From our survey of published designs and their bug reports. None of these was run here.

| Design | How an unknown commit is settled | Why it was not enough |
|---|---|---|
| Iceberg's table-wide compare-and-swap | Search the table's history | Reported conflicts: 47% with 2 writers, 95% with 32; a ceiling of 5 to 10 commits a second on a table |
| Doris and StarRocks labels | Ask about the label | Labels are evicted: 1,000 of them last 2.9 minutes at the users' rate |
| Delta's `txnVersion` | Read the last version recorded | One counter for each writer, and our bundles finish in any order |
| BigQuery job IDs, as Beam uses them | Ask; resend the same ID; take a new one only after a recorded failure | Nothing orders two runs on one partition |

We took Beam's way of settling, and added two things: outcomes are kept for ever, and the run order
is checked inside the swap. Asking alone cannot settle a request that was lost on its way in, so
`open` means "send it again".

## Choices in the catalog (6c4a9a6)

**The core reads its records on demand.** It is given a `Records` value at each step, and keeps only
the batches that are not durable yet. Recovery reads one record. A takeover took 2.0 s after 12 runs
and 1.8 s after 216. Loading the state at takeover was not built: an earlier experiment took 1.6 s
and 180 MB for each million keys, and each dozen of runs adds half a million that never go.

**Every request writes, even an ask.** The first plan was to wait only for writes in flight. But a
deposed catalog would then reject the jobs of a run that its successor had opened. One rule covers
that, and outcomes that are not durable yet: an answer waits for its own batch.

**A commit is looked at twice**, before its files are checked and after. Only the second look
decides. A resend of a recorded commit costs no lookup in the store and no turn under a swap limit.

**A 404 fails a job only after 3 of them over 5 s**, since a restarting MinIO node was seen to deny
stored keys. The job is answered `open` meanwhile, so the rest of its request does not wait.

**An import's file list is kept in the state**, and [the scheduler asks for it](listings.md). Written
to the bucket, a deposed catalog's version 2 could overwrite its successor's different version 2.

**Publishing supersedes runs on the replaced table.** Refusing to publish would let the cancelled,
buggy run block its own fix until it expired.

## Closing on request

A run that failed on one bundle kept its target and its sources from being dropped for a week.

`rebundle close` takes the path of expiry, and its answer waits until the catalog has recorded the
close. With an answer as soon as `closing` is durable, a `drop` that follows can still be refused: that
was tried as a mistake, and the simulator finds it within its 600 seeds. A close records no revision,
since nothing can follow it.

Not built:

- **`drop` closes the runs in its way.** The catalog cannot tell a stopped run from one at work, and
  `closing` must be durable at the scheduler first. It would also let a table's writer end another
  user's run.
- **`cancel` closes a run that has ended.** A repeated cancel would become final.

Drawing the simulator's closes among a run's other deeds changed every later draw of every seed, so
they are drawn last. Even so the test's 600 seeds lost `stopped_early`, which 20,000 seeds took only
115 times. Some seeds now have a run that is made for it, and the 600 take it 19 times.

## A rollback's files are checked too

A rollback's commit lists no files, and the catalog checked only those that a commit listed. We had
reasoned that a retained version's files exist, since collection keeps them. They do not after damage, or
after an older state is restored. Rolling back the `redo` that repaired a lost file made the table
unreadable again, and ended `done`. The simulator could not see it: it lost no committed file.

The first look at a commit now works out the content that it would swap in, whatever its manifest,
and those files are checked. The second look accepts the verdict only for the same files. The limit of
10,000 files is the catalog's too, since the scheduler cannot count a rollback's. The simulator requires
that each file of a swap was found in the store after its commit was first sent; without the check,
22 of 600 seeds break that. Random 404s failed one rollback job in 20,000 seeds, so the simulated store now
also denies some committed files for a whole storm, which fails 229.

That alone made such a rollback crawl. The scheduler took many `open` answers for a limit on swaps, and
sent two commits at a time, each for 5 s.

| A rollback whose old files are all missing | Ends after |
|---|---|
| 3,000 bundles in virtual time, with doubt answered as a plain `open` | Over an hour, at 0.67 bundles a second |
| 4,000 bundles on a local cluster, with doubt as an answer of its own | 5.6 s, in one run |

With sound files, a rollback of those 4,000 took 0.43 to 1.70 s before (median 1.08) and 0.58 to 1.42 s
after (0.89). These are six alternate runs each of a test build, with the store on a RAM disk and a load of 55,
so the check's cost is lost in the noise. A distant store was not measured.

A failed bundle waits for `resume` before its next generation. Retrying at once, as a function's
bundles do, would use up all eight on the same missing file.

Two other commands took stored files on trust, and a test showed each:

- `publish` put a table with a lost file in the place of a sound one. The command now looks the files up
  first. The catalog does not, since one request would have to wait for every file of a table.
- Importing again registered a damaged upload of the right length, under its new ETag. An upload is now
  read back unless the source already lists it with that ETag.

## Speed

`cargo bench -p rebundle-catalog -- BUNDLES 2 25`: twelve tables written, a takeover, and the same
tables rewritten, in random order, with 25 ms added to each request to the store. Single runs on a
32-core machine whose load average went from 5 to over 60, so small differences mean nothing.

| Version | Bundles | First write, commits/s | Rewrite, commits/s |
|---|---|---|---|
| 128 file checks at once (87363d6) | 36,000 | 4,518 | 3,902 |
| 512 at once (b0bee02) | 36,000 | 14,973 | 8,107 |
| The same, reading one key at a time (`Ledger::load` without `preload`) | 36,000 | 9,020 | 332 |
| b0bee02 | 240,000 | 8,361 | 2,739 |
| With a 256 MiB cache in place of 64 | 240,000 | 7,341 | 3,592 |
| With reading ahead, outside the loop (701a988) | 240,000 | 6,818 | 3,716 |
| With both (36e4b98) | 240,000 | 8,254 | 5,067 |

## Wrong guesses

- The first measurement, on loopback, gave 8,000 to 21,000 commits a second, and looked like the end
  of the matter. With 25 ms to the store the same code missed the aim, held by its own limit on file
  checks.
- We expected one batched read for each request to hide the store's latency. It does while the
  partitions fit the cache. At 240,000 bundles the rewrite fell to 2,739 a second.
- The benchmark assumed that a healthy store means no `open` answers. On the overloaded machine one
  came all the same. We did not find which lookup failed; the benchmark now resends.

## Still open

- The full 504,000 bundles were not measured, and their partitions are about the size of the cache.
  Keeping file lists out of the partition records would shrink what a rewrite must read.
- With a takeover after every 12,000 commits, the rate fell from 18,500 to 5,700 in seven rounds.
  Without those takeovers it settled near 13,000. We suspect that no catalog lived long enough to
  compact, but did not check.
