# The scheduler's jobs by pages

A busy day has 14.4 million jobs, and 98% are empty. Each had two JSON records, one at its seal and one at its outcome. In memory it had an entry for its job
and another for the digest of its bundle, which by their sizes come to over 2 GB.

| Option | Verdict |
|---|---|
| No durable seal for an empty job, since the catalog takes only the first manifest | Not built. A successor could then send other files under the same ID, and the rule "record, then send" would have an exception |
| One record a step for all runs, compacted later | Not built. It needs a compaction that survives kills, and two ways to read a job |
| Pages of 512, written once the last write is durable | Not built. Whatever waits for a write would have to know which pages it rests on. And heavy bundles end in no order, so each would rewrite 4 KB |
| **Pages of 64, written at the end of each step** | Chosen. The order of writes stays as it was. Steps grow under load, and the state's writer keeps only the last value of a key in each group |

A page lists stretches of like jobs. It takes a first generation that is sealed without files, committed or superseded. Any other job has its own record, which
wins over its page. So the records of earlier formats are simply such exceptions, and no migration is needed.

In memory, a job whose verdict is shown joins a stretch. The digests of empty bundles come as ranges, and the others are dropped at the seal.

**Measured.** A run of 3,000 bundles, of which one in 50 has rows, leaves under 4 bytes a bundle (`an_empty_bundle_takes_a_few_bytes_and_keeps_its_own_status`).
In `bench/settling.py --bundles 2000 busy`, both states together, with garbage, grew by 156 bytes a job in the first runs, against 275. The scheduler's CPU time
fell from 0.12 to 0.07 ms a job. That build also had [the new window](commit-window.md), and the machine was loaded, so each is one rough figure.

**A wrong guess.** We took a page to be cheap to encode from its 64 jobs. That was an eighth of the scheduler's loop, in cache misses.

**Not done.** An empty result that is [held back](shrink-guard.md) still has a record of its own for a while. Light bundles are not leased in ranges: a task
that many runs share already spreads its cost, and the profile showed the three messages for each job, and not the lease.
