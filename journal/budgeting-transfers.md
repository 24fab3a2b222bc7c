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
[if the store then moves as much](#a-cut-is-a-trial). The store has one window, which users share through the usual order of dispatch, and each scan has its own.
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

## A cut is a trial

Delay alone was a poor guide. Connections of 1 MB/s looked like a queue, and left 3 or 4 slots of 12 at work. [On 104 slots](where-the-time-goes.md), three sick store
machines made the window swing between 400 and 4,300 MB, and a load that was not the runs' closed it to 4 MB.

**A baseline of time and rate lost.** It fitted a time for each request and one for each byte to what the deepest cut left, and counted only the rest as a queue.
It passed in virtual time. On real processes 4 of 30 slots worked: a few transfers that seemed quick pulled the baseline down, some of them reads that had asked for more
than their object held. Any rule that follows the least delay has that flaw. The commit "Tell slow connections from a queue by a baseline of time and rate" has it.

**Now the bytes that the store moves decide.**

| Rule | Why |
|---|---|
| No queue is assumed while transfers of up to 128 KiB are prompt | A slow connection hardly delays those, so it needs no trial at all |
| A cut that costs over half of its part of the rate, or 15%, is taken back | The delay is then foreign, or the store is below its knee |
| The window then rises for as long as that gains, and rests for 8 s to 2 minutes | It errs towards throughput, and trials cost little |
| If taking it back brings no more, cuts go on | With one slow backend the rate falls by itself, as slots get stuck there |
| A rate that scatters by over a tenth is not believed against a shorter queue | On 30 slots a steady 25 MB/s read as 10 to 41, since a task's uploads end together |
| A scan that is most of the load has the only window | Two would spoil each other's trials |
| While transfers are slow, no task is split, and few are cut for a small run | Each piece fetches its row group again |

Each row below adds to the one above. `bench/run limits saturated backend connections`: 200 bundles, or 100 to 150 for the last, on 10 workers of 3 slots.
**One run each of an unoptimised build, at a load of 80 to 250,** and the last two rows on eight cores with priority. Every bundle of every table was right.

| Step | Saturated: s; small run's median, worst | One slow backend: s; the same | Slow connections: s for 100 bundles; read, of what is needed |
|---|--:|--:|--:|
| The baseline, which lost | 63; 3.5, 16 | 64; 2.2, 32 | 87; 1.0 |
| Trials, with the queue taken from small transfers alone | 63; 8.6, 16 | 80; 3.9, 68 | 33; 4.8 |
| Small transfers only veto, one window, no splits while slow | 67; 4.4, 11 | 75; 3.5, 33 | 33; 2.0 |
| Slack for a rate that scatters | 63; 8.8, 24 | | 25; 4.2 |
| A shorter queue in place of that slack, and few cuts for small runs | 61; 4.6, 6.2 | 56; 2.9, 48 | 16; 1.6 |

The last two times of slow connections are two thirds of those for 150 bundles. Their extra reads came of the small runs, one a second, which each had 15 tasks cut.

## Where it stood

| Measure | Target | Measured |
|---|--:|--:|
| Useful bytes, of the store's ceiling | 90% | 98% |
| A small run on a saturated store | 5 s | **Missed.** Median 4.6 s and worst 6.2 cold; 3.0 and 15 warm |
| One backend of 16 ten times slower, of the time that the bytes which it carried need | 1.5 | 1.0. Small runs took up to 48 s |
| Source bytes from the store on a second dozen | 10% | **Missed.** 14% |
| A tenth of the workers and both leaders frozen, of 31 calm seconds | 1.25 | 1.21 |
| Half of the workers killed after a third of the time | 1.67 by their slots | 1.64 |
| Half a fleet that doubles then | 1.17 by their slots | 1.02 |
| One worker of four runs a fiftieth of the time, on bundles of 85 MB | | 0.96, since the calm run ended on one slot |
| A fix beside three users' reruns, which takes 8.6 s alone | | 34 s, and 13 s at weight 20 |

From the fifth row on, slots are the limit: each connection carries 1 MB/s, or 3 for the large bundles. That showed `wanted_slots` asking for no more workers
though more were faster, since their tasks waited for the store. It now leaves out only what a window holds back.

## Where it stands

The same commands on optimised builds with [raced uploads](racing-uploads.md), on eight cores with priority. Each figure is one run.

| Measure | Measured |
|---|--:|
| Useful bytes, of the ceiling | 96%, 99% |
| A small run, cold: median, worst | 4.7, 13; 4.7, 11. With the state apart, 2.0, 5.5 |
| The same, warm | 6.0, 20; 4.6, 11. With the state apart, 2.7, 16 |
| One slow backend | 57 s, or 1.0 of its bytes. Small runs took 1.5 s at the median, and 53 at worst |
| The store's bytes on a second dozen | 12%, also with the state apart. These two are of an unoptimised build |
| Leaders and a tenth of the workers frozen | 34.5 s of a calm 20.1, and 28.1 of 25.8. Without raced uploads, 28.4 of 22.6 |
| Half of the workers killed; half a fleet doubled | 1.93; 1.23 |
| One worker of four runs a fiftieth of the time, on six bundles of 66 MB | 1.21 |
| A fix beside three users' reruns, which takes 5.1 s alone | 23 s, and 11 s at weight 20 |

**What stands in the way.** A log of every request at the stand-in showed the first three.

- *A small run makes about twenty trips to the store, one after another,* and not the ten for which 0.3 s was chosen. Most are the two roles' logs, and the tokens. The queue held 0.1 to 0.4 s.
  A lower target would bring more trials to a large cluster, whose cost one machine cannot show.
- *Its worst wait.* A run starts on every slot before any delay is known, and that queue takes 10 to 40 s to drain. A slow start would end it, and cost every run on a sound store its first seconds.
  Beside one slow backend, three quarters of the bundles were leased within 5 s, and its queue reached 10 s. A mean over sixteen backends hardly shows that.
- *The second dozen* fetched two fifths of its bytes in its first 3 s. [The light bundles that open a scan](source-cache.md#where-a-bundle-goes) had no home, which is mended. The rest were backups, and the splits of the last bundles.
- *A large bundle behind slow connections* is not split, though that would gain: one slot worked alone for 14 s of 35. A hot one is now [leased in pieces](hot-bundles.md).
- Inspections are outside the budget.
