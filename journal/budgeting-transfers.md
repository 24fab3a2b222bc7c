# Slowness must never add load

On 800 slots, one slow store machine stalled two runs. On one machine, a store of 25 MB/s sent 3,900 MB for 517 MB of useful reads, and a run
of 0.1 s took 200 s. Three things fed the collapse:

- A body that was silent for 2 s was given up and asked for again, without any budget. On a full line every body is. The patience came from the
  time to a reply's head, which stays short there.
- Tasks that waited were backed up and split, which put the same bytes in the same queue.
- Nothing bounded the queue itself, in which the state and small runs waited too.

## The design

**Copies pay for themselves.** A client sends one large request again at a time, and another only if that one gained, or a minute has passed.
Gaps within bodies count towards what is usual.

**A window on the input under way.** Slots report how much longer their transfers take than 20 MB/s needs. Past 0.3 s the scheduler leases less,
as TCP Vegas sends less. The store has one window, which users share through the usual order of dispatch, and each scan has its own.
The store's follows the median report, so a slow prefix does not close it for others. A scan's follows the mean, so one slow backend in sixteen does.

| Not chosen | Why |
|---|---|
| The share of time that tasks wait | It is as high on a distant store, where more tasks do help |
| A probe from the scheduler | It meets one backend, which may be the slow one |
| A limit in each slot | One request from each of 32 slots already makes a queue of seconds |
| A window for each backend | A client cannot see which one holds a key |

## Trials

The dozen decoders over 120 bundles on 32 slots, beside another user's runs of 20 bundles. The stand-in carries 25 MB/s, and the work needs 38 s of that.
**One run each, on a machine with a load of 100 to 270.** All but the first row are unoptimised builds. Every row count and digest of one table was right.

| Step | Seconds | Sent, MB | Slot seconds redone | Small run: median, worst |
|---|--:|--:|--:|--:|
| Before | 117 | 1,044 | 103 | 25, 80 |
| Budgeted copies, and a window that doubles | 43 | 374 | 9 | 4.0, 13.6 |
| Growth that starts slowly, and a stricter test of a foreign delay | 53 | 318 | 0 | 1.7, 4.0 |
| Three tasks at least, and 0.3 s for 0.2 | 41 | 354 | 0 | 3.5, 9.3 |
| Queued tasks are taken back at a cut | 39 | 316 | 0 | 3.6, 4.4 |
| A scan's window by the mean, and one large copy at a time | 40 | 311 | 0 | 3.6, 5.5 |

The budget on copies was not measured without the window.

**Wrong guesses.**

- *That halving the load shows whether a delay is ours.* Delays lag and scatter, so a real queue was often taken for a foreign delay, and the window
  swung from 4 to 65 MB. It now takes a cut to an eighth, and the delay that is put up with falls whenever a lower one is seen.
- *That a task's load is its input, when it is leased.* These write twice what they read, and a second later. A window that doubled each round was far
  too wide by then.
- *That the shortest queue is best.* With one or two tasks the store idled while they computed, and gave 71% of its ceiling.

## One slow backend

Sixteen backends of 20 MB/s, one of them ten times slower. Its files need 25 s.

| Step | Seconds | Slot seconds redone | Small run: median, worst |
|---|--:|--:|--:|
| Before | Not done after 200 | | |
| Windows by the median, and copies paid for by other requests | 80, 91 | 208, 173 | 4.4, 39 |
| By the mean, and paid for only by a gain | 45 | 23 | 1.8, 16 |

A budget of one copy for twenty answers looked small. But the fast backends earned it and the slow one got all of it: nearly a copy for each of its
requests. 45 s is 1.8 times what that backend needs, and the aim was 1.5. The first leases still pile up there before any delay is known, and uploads
wait for it although another key would take them elsewhere.
