# A store whose machines are the limit

On 800 slots half of the dozen was a tail, and on 104 a small run took 8 to 24 s beside it
([scale.md](scale.md)). Virtual time showed neither, since its store had no limit. It now has machines
of bounded rate, the quickest twice the slowest, each shared evenly among the readers of its files. A
task fetches 8 MB before its first row. Uploads are not modelled. Figures are from
`cargo bench -p rebundle-scheduler-core -- store`, three seeds. Options were switched in a draft.

## Readers of one bundle

800 slots, 3,100 bundles of which 31 are hot, and 92 machines of 300 MB/s. The first row has the waste
that real machines had, which was 14%.

| Option | Seconds | Slot time redone |
|---|---|---|
| No bound | 73, 108, 75 | 15 to 24% |
| 16 readers, or twice those that keep half the run's usual pace | 62 in the one seed that was waited for | 17% |
| 8 readers, or twice those that mostly compute | 36, 33, 36 | Under 1% |
| No bound, but no split of under 32 MB where readers wait | 53, 38, 49 | 2 to 7% |
| **The last two together** | 32, 31, 34 | Under 1% |
| The same with 4 readers | 31, 31, 33 | Under 1% |
| The same with 16 | 34, 34, 35 | Under 1% |

With a store that is no limit, the run takes 17 s with or without them. Eight was chosen over four because the
model has no latency, which more readers hide. Backups count as readers, except of tasks on slow or silent workers.

Wrong guesses:

- **That a reader's pace could be held against the run's.** In a tail only starved pieces report, so
  they become the usual pace, and the bound rose with them.
- **That a bound was enough.** Each piece that ended made room for a smaller one. At 100 MB/s a machine, one bundle
  took 1,100 attempts, and the run over 220 s. With the least size it takes 107 s.

## A small run

A saturated store serves connections alike, and the long runs' tasks pile up at its slowest machine. A
small run's tasks were split only by idle slots, so it waited for whichever bundle was on that machine.
Now they are split while it waits for the store, and nothing is fetched ahead for long runs meanwhile.

104 slots and 12 machines of 130 MB/s. Three runs of 20 bundles, 8 s apart, for each seed. Idle, the first seed's take 4.1 s.

| It may spread over | Small runs: least, median, most | The dozen, against 123, 130 and 141 s alone |
|---|---|---|
| A slot for each bundle | 12, 42, 85 s | 173, 136, 174 s |
| A quarter of its user's slots | 6.9, 13, 27 s | 173, 144, 169 s |
| **Half** | 7.0, 9.9, 22 s | 191, 138, 165 s |
| All | 7.6, 11, 22 s | 150, 151, 164 s |

The last three differ by no more than the seeds do. **Twice the idle time is missed.** Pausing the long runs'
transfers might meet it, and was not built: a stream of small runs would stop them for good.

## The catalog's lookups

A request has 500 commits, so nearly each has a file on the busiest machine, and all waited for it.

| Option | |
|---|---|
| A shorter deadline for each lookup | Not built. A store that is slow everywhere would commit nothing, and the scheduler takes an unchecked job for a failing store |
| A second reply for the late jobs | Not built. The scheduler would need one more state and timeout for each job |
| **Answer without the slowest, and keep their lookups going** | The job is answered `Doubted`, which already means "send it again, after the others" |

Once three in four are answered, the rest get as long again, and at least 250 ms. In virtual time a request
with one lookup of 3 s is answered in 280 ms. The price is that its job shows `unresolved` until it is sent
again. A late lookup that found its file stands for 10 s, or a job of many files on a busy machine would never have all of them
at once. A miss counts once. The gain alone was not measured on real machines.

## On real machines

The figures are in [docs/scale.md](../docs/scale.md), from 104 slots. The bound on readers was not tried on 800. Small runs went from
8 to 24 s to 9 to 15 s, on other machines of the same shape. Twelve were followed by `runs`, every 0.4 s:

| Until | Seconds | |
|---|---|---|
| Every bundle has had a slot | 1.4 to 5.4 | Probably because a task that is cut keeps its slot until its files are stored, when uploads are slow |
| The last is computed and stored | 4.5 to 10.5 | |
| The run is done | 0.4 to 2.3, and once 5.0 | |

So slots alone cost as much as an idle run. Slots kept free for small runs were not built. The dozen took 4 to 16% longer beside
four or five small runs than in its one run alone. Beside failing machines one small run took 56 s, most of it
for three bundles, perhaps on the capped worker: a backup still needs an idle slot.

Leaving late lookups behind made 9 to 16% of bundles `unresolved` for a while, and the longest wait rose from 3.6 s to 11.3. A likely
cause is that only a job's late lookups were kept, so one of many files had another late each time. 9d73eb6 keeps them all, and was not measured.
