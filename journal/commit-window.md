# Keeping commits ahead of the slots

With no limit on requests, slots stood idle behind 32,000 commits. Two to eight requests were in flight, and a late answer narrowed that, though the lateness was a durable
write's. All lookups of staged files shared the catalog's 512 places, so lookups of 0.7 s allowed 730 files a second.

## The window

A fixed window of 10 to 16 had gained a quarter, and doubled a small run's time. Each reply now says how long a request would wait for its turn. The window grows by one
below 100 ms and shrinks by one above 250, between 2 and 48. We chose a time over a count of requests, since two of those are nothing to a free catalog and two seconds to a
choked one. A store that saturates does not show in that queue, so two answers in a row of over 1.6 s still halve the window.

A request takes one run's whole line at a time, where runs used to alternate job by job. The catalog pays about 100 µs and 6 KB for each run in a request. Under a limit on
swaps they still alternate, to share it evenly.

## Lookups

| Option | Verdict |
|---|---|
| More places at the catalog | One process would hold thousands of connections, and each request would still wait for its slowest file |
| The slot looks at its own upload | A slow lookup would hold a slot |
| An inspection | It needs a child process, and the places that imports use |
| **A message that the worker's own process answers** | Chosen. It runs beside the seal's durable write, so it adds no time |

A worker can only vouch. The catalog looks up and judges whatever a worker misses, and any commit that is sent again, so the rules for a misbehaving store have not moved. It
also looks up each run's first 256 files, since only that shows that it sees the store as the workers do. Those requests still wait for the store. Files that are kept or restored are
[read ahead](settling.md) too.

## Small runs

Their commits go first, and beyond the window.

On an idle cluster with the store 25 ms away, a small rerun took 1.4 s, and has [since](settling.md) gained a quarter. A change cost three requests in a row, and a confirmation two:

| Part | Seconds | Changes | Confirmations |
|---|--:|---|---|
| Until the check | 0.28 | The reservation | Describe, coverage |
| Until it is accepted | 0.27 | Record, open, accept | |
| Until it ends | 0.48 | Release, seal, commit, end | The submit's answer |
| Until the command exits | 0.40 | Close and its record, which the others queue behind | The wait's answer, and two for `undone` |

Eight changes in a row are 0.6 s, so 0.7 s needs fewer steps, and not faster ones.

## Admission

With 16 places, a hundred reruns read their source seven times or more. A larger default would also admit a hundred runs with sources or Python processes of their own.
So a run that could share an active run's scan rides without a place, up to 112 of them. A `max_active` that is set stays a hard limit.

## Measured

`bench/settling.py --bundles 2000 busy`, on 8 cores of a loaded machine, once each. The new build had [the scheduler's pages](scheduler-pages.md), the window, lookups and riders
together. None was timed alone.

| First runs | Before | After |
|---|--:|--:|
| Bundles a second | 2,890 | 10,230 |
| Small run: median and worst, s | 4.8, 11.2 | 1.4, 3.0 |
| MB read | 361 | 137 |

The reruns reached only 3,800 a second, with the catalog's loop busy for 73% of the time.
