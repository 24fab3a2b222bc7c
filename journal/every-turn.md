# A full request for every turn

[The main job](where-the-time-goes.md#the-first-run-on-800-slots) is bound by the catalog's 350 requests a minute. It had two dips to 3 requests a second, and nobody had timed it with [late looks](looking-late.md).

## What a slow store does

`bench/settling.py tail` prints a choked dozen second by second, with the data store 90 ms away and 1% of its requests seconds late. Its dips came in the seconds in which the catalog's state finished no write.
Each write waits for its mark in the *data* bucket, and writes go one at a time. So one slow mark holds up every reply, and a window of two or three requests stands still. The catalog saves only 1 s of unused turns.
That fits the dips on real machines, but does not prove their cause. We found no sign of compaction, pages or locks.

The scheduler's tests now have such a store: typically 90 ms, 1% over 1.5 s, and another 1% on machines that take 2 to 5 s. There it was far worse, as a dip fed itself:

1. The line's lookups passed their 5 s, so the catalog repeated them.
2. Each request then waited 2 s for the slowest of 500 files.
3. Slow answers kept the window at two, so the next lookups were too old as well.

The dozen's 3,840 first files, which the catalog looks up itself, started that in the first seconds. That store is harsher than a real one, since no late lookup is raced in it.

## Options

| Option | Verdict |
|---|---|
| Several marks in flight | Not built. A fence may be at any number, so a reply would still wait for all marks before its own |
| The catalog says at once that it has taken a request | Not built. It would be exact, but is a second reply, which the faults would have to lose too |
| A wider window | Not built. It would be the catalog's queue whenever replies are prompt, and over 2 s is refused |
| **Requests leave by the clock** | Chosen. Two reports of the queue give the spacing of turns. Up to 4 s of requests may be unanswered |
| The clock alone, once the spacing is known | A busy loop also reports a queue, and the spacing is then only our own. So without a queue the window counts too. [That was not enough](bugs/busy-catalog-taken-for-choked.md) |

## What each change gains

Twelve first runs of 10,000 bundles in virtual time, on that store, under the standard faults, with two seeds. The catalog needs 41.1 s, and the harness takes some seconds over the submits.

| Left out | Seconds | Lookups by the catalog |
|---|--:|--:|
| Nothing | 49.4, 50.3 | 502, 502 |
| Requests by the clock | 57.8, 57.4 | The same |
| A run of over 2,048 bundles has 32 first files, for 256 | 60.3, 56.1 | 9,859, 8,312 |
| The last lookups go to a second worker after 1 s | 54.1, 56.4 | The same |
| Workers repeat a lookup that is too old | 49.5, 50.7 | 1,943, 3,999 |

The harness draws a second worker's time anew, so a slow store machine gains less than that. These were not timed alone:

- Replies that one write has made late count as one, for the window and for the time that batches gather.
- A request waits 0.15 s and not 0.5 for each of the last tenth of many lookups.
- Each ask waits its own 4 s for a late reply. One old unresolved job used to send all of them at once.
- A few failed lookups among 500 no longer put the link into 8 s of one request at a time.
- A reply after its timeout still lets the next request grow.
- Without a queue, the line grows twice as fast.
- The backlog may be 30 s of commits, for 10, so that slots' stragglers end before the catalog does.

## Before and after

In virtual time, as first runs. The last row has 13 s of submits in both columns.

| Bundles of each | Requests a minute | The store | Limit, s | Before | After |
|--:|---|---|--:|--:|--:|
| 42,000 | 350 | Prompt | 176 | 180.4 | 177.7 |
| 42,000 | 350 | The long tail | 176 | 772, 660 | 184.6, 193.5 |
| 8,000 | No limit | Lookups of 25 ms | | 2.1 | 2.3 |
| 8,000 | No limit | Lookups of 0.7 s | | 7.9 | 5.1 |
| 2,000 | 60 | Lookups of 0.7 s | 48 | 70.7 | 65.0 |

With real processes, `--bundles 8000 tail`, once each, as test builds. Other work kept the machine's load at two to four times its cores, and the last run often waited for its slots. All rows were right.

| | 0.8.0 | With late looks | Now |
|---|--:|--:|--:|
| Seconds, against a limit of 33.6 | 55.1 | 51.5 | 42.8 |
| Turns unused, but for the first and last 10 s | 41 | 30 | 6 |
| Requests | 229 | 228 | 232 |
| A small run at worst, s | 16.2 | 15.5 | 15.6 |

`reruns` and `gray` on 4,200 bundles showed nothing in their times on that machine. One counter stood out: an unchanged rerun made 1.86 requests of the store for each job with late looks, and 1.05 in 0.8.0.
That was [traced later](bugs/unchanged-reruns-read-files-twice.md).

## Wrong guesses

- That a slow lookup is taken for a limit. The catalog answers it `Doubted`, which is none.
- That the line could be doubled whenever the backlog fits in it. A run that starts first then gets a long line, and shares its turns with eleven others later.

## Costs, and what is left

A takeover asks about the whole backlog, and a cancel waits for it. Behind a choked catalog each may now take 30 s, for 10. Both were mended later: [the takeover](bugs/takeover-asks-before-it-commits.md) and [the cancel](bugs/cancel-commits-its-backlog.md). A catalog that hangs leaves 4 s of commits unresolved.

The allowance still goes unused from the submit until the shrink guard lets go, and for about three trips after that. Asks about lost replies take 2% of it. A small run's every step waits for a mark.
