# Looking at a file as its turn nears

[Looks ahead of a commit](settling.md) keep requests from waiting for the store. But they were made at the seal, and behind a choked catalog a job then waits for up to a minute. A lookup counted for 25 s and a
reading for 15, so a file that the store lost in that time was swapped in. 0.7.0 looked inside the commit's own request.

## Options

| Option | Verdict |
|---|---|
| One short limit inside the request | Not built. Up to 48 requests are in flight, so every look could expire there, and each unanswered commit costs another request |
| Renew each lookup near the head of the line | Not built. It doubles the main job's lookups |
| **The backlog waits before its looks** | Chosen. Each file is still looked up once. Runs share the line evenly, and a look that takes over 1 s gives up its place |
| Size the line by the fading ten-second count of settled jobs | It grew too slowly: 13,030 jobs a second with no limit and looks of 0.7 s, against 27,566 |
| A line of the last 3 s of commits | With twelve runs taking turns, a job waited for up to 5.5 s, and its look no longer counted |
| **A line of the last 2 s, and 2,000 at least** | Chosen |
| Take a queue of 0.8 s for a slow pace | Two requests at 120 a minute make that, and so does a window that overshoots. It is now divided by the requests in flight |

While turns are 0.8 s or more apart, the catalog has at most 625 commits a second, and looks at them itself. So the slowest lines, where a look would age most, have the gap of 0.7.0.
Kept files may then be read twice. Renewals of readings stay, for 5 s in the place of 15, since the line is longer than the 2 s for which a reading counts.

## Measured

Twelve reruns of 16,000 bundles in the virtual time of the scheduler's tests, once each, before and after. That harness has no limit on lookups at once, and does not count the catalog's own readings.
Real processes were not timed. The figures include the wait for [all digests](bugs/equal-bundles-count-as-changed.md).

| Requests a minute | A look takes | Rows | Jobs a second | Requests | Looks ahead | Lookups by the catalog |
|---|--:|---|--:|--:|--:|--:|
| 350 | 25 ms | Changed | 2,840, 2,847 | 402, 401 | 191,256, the same | 69,300, 2,091 |
| 350 | 0.7 s | Changed | 2,790, 2,756 | 409, 414 | 191,256, the same | 54,113, 744 |
| 350 | 25 ms | Equal | 2,846, 2,832 | 401, 403 | 319,821, 383,464 | |
| 350 | 0.7 s | Equal | 2,741, 2,701 | 410, 416 | 339,390, 378,057 | |
| No limit | 25 ms | Changed | 142,963, 108,658 | 419, 428 | 191,256, the same | 744, the same |
| No limit | 0.7 s | Changed | 34,877, 27,566 | 430, 445 | 191,256, the same | 744, the same |
| No limit | 25 ms | Equal | 127,320, 102,400 | 422, 435 | 191,504, 192,000 | |
| No limit | 0.7 s | Equal | 18,181, 14,024 | 425, 439 | 223,866, 214,076 | |

Without a limit, the whole takes 1.3 to 11 s, and 0.4 to 3 s more, while the digests come and the line grows. Before, a third of a choked dozen's lookups were too old by their turn, and the catalog repeated them.
Equal rows have more renewals now, as more of their readings are young enough for one.

With a long tail of lookups, this line [could collapse](every-turn.md). It has been changed since.

## What is left

A file that is lost in the 5 s before its commit leaves, or while that is on its way. For a kept file it is 2 s, and 7 s for damage that leaves its ETag. A job's first file is as old as its slowest look is long.
No order of requests closes that, since the store and the catalog share no transaction.
