# Choosing what to share

Twelve decoders over one source each fetch and decode the same bytes. They are submitted over a tenth
of their run time, and should read at most twice one run's bytes. This entry is about which runs get
which bundle together. The code is `scan.rs` and `sharing.rs` in `crates/scheduler-core/src/work`,
first in 2067888.

## The order of bundles

Each bundle is filed under the set of runs that need it, costliest first. A run takes a bundle from
the largest set that it is in. There are about as many sets as runs, so a lease costs the same at
42,000 bundles as at 200. Joining at the current position and wrapping round need no code: they
follow from the order.

A queue for each run, ordered by how many runs need the bundle, was considered and not built. Every
join would reorder every other run's queue.

## Costliest first works against it

The first run starts alone, on the hot bundles, which are 40% of the bytes. Left to finish them, it
makes the others read them all again. So when a run joins, hot tasks that lack it are split until
they end, and their rest is leased to all. Needs are therefore kept as spans, and a task ends where
the set of runs that need it changes.

In virtual time, on 8 slots, five seeds (`cargo bench -p rebundle-scheduler-core -- sharing`). Steps
were switched off in ff3b876 to measure them, and those versions were never committed. The model
takes reading to be 70% of a lone task, so the bytes mean more here than the times.

| Option | Bytes over one run's | Seconds |
|---|---|---|
| No sharing (`share_scans: false`) | 12.00 | 41.6 to 44.6 |
| Sharing, with hot tasks left to finish | 1.56 to 1.59 | 16.4 to 17.6 |
| Sharing, by cost alone and not by how many need the bundle | 1.36 to 1.39 | 16.1 to 17.2 |
| Sharing, with commits competing with the submits | 1.35 to 1.39 | 16.0 to 17.1 |
| **Sharing, as it is** | 1.31 to 1.35 | 16.1 to 16.9 |

On real processes (a development build, 8 slots, 3.2 GiB, standard faults, submitted over 1.2 s of 17
to 20 s, a busy machine), three trials read 1.26, 1.31 and 1.43 times one run's bytes.

## Wrong guesses

- **That 1.1 was within reach.** A lone run reads four times as fast as twelve together, so a tenth of
  the time covers a fifth of the bytes. Only idle slots would get below 1.2, and they cost more time
  than the second read does.
- **That runs join when they are submitted.** Each submit needs two catalog requests, and at 350 a
  minute the last of twelve is accepted 0.8 s late. With the describes left out, the model read 1.25.
  A dozen that takes only 4 s in all, submitted over 1 s, read 3.3 times on real processes.
- **That a shared task's attempts end together.** They report one by one, and each span was leased
  alone the moment that it fell free. It now waits 50 ms for its sharers (79b1f6d).
- **That leaving a shared task is a run's own fault.** A slot that dies takes every run with it, so
  three deaths would have ended sharing for all. Going down together now counts an eighth (aa833c4).

## A burst of submits

The benchmark's dozen read 1.65 times its source, and a faster data path makes that worse. A run must
read every bundle after it joins. So the dozen ends one full pass after its last run is accepted, and
whatever is read before then is read twice. The model showed that this moment came 0.8 s after the last
submit: a describe and an open for each used up the limited catalog's burst of six requests, and the
last submit then waited three or four turns of 171 ms.

`quick_dozen` is the benchmark in virtual time, with a lone run at 1.7 s and twelve together at 4.4 s.
Means of eight seeds. Each row but the first and last switches one step off in a draft of 7fe9d21, and
those versions were never committed.

| Submitted over 450 ms | All accepted, ms | Done, ms | Bytes | Over 1,200 ms: done, bytes |
|---|---|---|---|---|
| Before | 1,232 | 5,290 | 1.53 | 5,770, 1.81 |
| All four steps below, and gathering for 90 ms | 586 | 4,979 | 1.17 | 5,678, 1.59 |
| Overlapping submits do not gather their calls | 1,083 | 5,412 | 1.42 | 5,840, 1.66 |
| They gather for 30, 50, 70 or 120 ms | 1,083, 740, 570, 736 | 5,539, 5,190, 4,975, 5,079 | 1.34, 1.21, 1.16, 1.19 | |
| A scan that expects company still takes the costliest first | 586 | 5,079 | 1.19 | 5,739, 1.65 |
| It still fetches ahead | 586 | 5,028 | 1.18 | 5,664, 1.66 |
| Commits still go as soon as a quota is full | 586 | 4,971 | 1.17 | 5,634, 1.64 |
| A hot task that has just begun is cut, not restarted | 586 | 4,979 | 1.17 | 5,922, 1.59 |
| **As it is**, with [hot bundles split ahead](splitting.md#the-tail) | 600 | 4,853 | 1.22 | |

The draft took any two describes for a burst, which made dry runs in a row wait. Now a burst begins
when one submit is opened while another is expected. Gathering costs twelve simultaneous submits 76 ms.

Not built:

- **Waiting for the late runs.** It saves bytes but no time: the last run's pass is needed either way,
  and the functions' work before it is not done again. It was [built later](steps.md#waiting-for-a-burst), to bound the bytes.
- **Describing from a cache.** It would halve the requests, but must guess that the target is new,
  which is wrong for every rerun.

## By files, not by version

Runs shared only one version of a source, so twelve with an import between each read it twelve times.
Now they share a scan if their tables and columns are the same, and a task if that bundle's files are.
Twelve runs over 100 bundles, with one file replaced between each two, read 1.11 times the source,
which is every distinct file once. Filing bundles by their files was not needed: the set of runs is a
guess that orders the bundles, and the lease checks it.

## Who does not share

A run with under an eighth of another's bundles reads alone. A task for twelve is several times slower
than a task for one, and the small run would pay that to save the others almost nothing. For the same
reason, runs of lower priority join a task only while they are at most half of it.

Row-wise and block-local runs now [share one task](steps.md), whatever their lists of sources. Python without a `SOURCE` [came later](python-sharing.md).

## A hundred on one read

Seats were the bits of a `u16`, and each writer was promised 4 MiB, so a default slot took 20. The 74 models of `bench/run day` that join no prices read
their columns 4.6 and 5.2 times. Now a scan has 128 seats.

| Option for the writers | Finding |
|---|---|
| An equal part each, down to 0.5 MiB | Tried on 88 narrow models, whose output grew 5%. Broad ones would get row groups of a few thousand rows |
| **4 MiB each at least, and a limit on their sum** | Chosen. Whoever holds the most ends its row group, or else its file. Output is 7.5% larger than the pool's, and was 4.5% |

Two rules had to change with the size of the crowd. A function was too slow at four times the scan plus the others' mean, which most narrow models bring to nothing. It is
now compared with the sixteen busiest. And a dead slot sent every job off alone, to read the bundle a hundred times. Those of a crowd now go on in quarters.

On six cores of a loaded machine, with 24 bundles, the slots' compute threads took 55.6 CPU seconds before and 34.9 after, with
[idle steps skipped](skipping-bundles.md). All reads fell from 6.5 and 7.3 GB to 3.3, 4.8 and 6.0, against 1.4 GB of columns. So short a run is half over
before its last submit is accepted, and each submit reads a sample, so this does not show what a long one reads.

A wrong guess was that each row would have to be routed once, by a table of events and contracts. Tests are already run on a dictionary's entries, eight
to a pass, and `Piece::test` is 0.6% of the profile with all those models. It was not built.
