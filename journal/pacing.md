# Pacing the catalog

The catalog takes 350 requests a minute, answers late past that and then refuses. It also loses or
delays 4% of replies for no reason. The scheduler is told none of this. It must settle 700 bundles a
second, yet finish a one-bundle run in 300 ms. The code is `crates/scheduler-core/src/commits`, first
in 2067888. Figures are in virtual time (`cargo bench -p rebundle-scheduler-core -- pacing`) unless
they say otherwise.

## The design

A part-filled batch waits for the reply to the one before, as in Nagle's algorithm. A catalog that
answers late is thereby asked less often, in larger batches, with no estimate at all. Two learnt
times cover the rest: late answers lengthen the time for which a batch gathers, and refusals set a
least gap.

A rate controller for every request was considered and not built. It has to be refused to learn
anything, and it delays an idle cluster's first commit.

| Limit a minute | Most possible | Settled a second | Refused | Longest unresolved |
|---|---|---|---|---|
| none | 8,000 offered | 7,381 | 0 of 222 | 0.1 s |
| 350 | 2,917 | 2,511 | 0 of 230 | 1.9 s |
| 60 | 500 | 407 | 2 of 236 | 2.6 s |
| 15 | 125 | 87 | 12 of 253 | 11.3 s |

On real processes (a development build, 8 slots, a busy machine), twelve runs of 4,000 small bundles
settled in 24 s under the standard faults: 2,000 a second, with no request refused. Under
`--jobs-per-minute 350`, 360 bundles took 61 s, and the estimate at 15 s was 51 s against a true 46.

## Timeouts

The timeout is three times the median of the last seven waits. A mean would be thrown by one reply
that was delayed for 5 s. It is at least 1.2 s in the middle of a run, where a needless ask would
mark bundles unresolved for nothing, and 200 ms at its end, where somebody is waiting.

## A slow store is not a busy catalog

On real machines a saturated store made every answer late, and the scheduler fell to two requests in
flight ([scale.md](scale.md)). Lateness alone cannot tell that from a queue at the catalog.

| Option | |
|---|---|
| Fall to two only after a refusal | Not built. At 350 a minute, eight in flight are never refused, and put 1.4 s in front of every submit |
| Probe: add a request, and see whether throughput rises | Not built. A saturated store's noise is larger than the step |
| **The reply says how long its lookups took** | 9e64a41 |

Bundles settled a second under the standard faults (`-- lookups`):

| The store | Limit a minute | Before | After |
|---|---|---|---|
| Keeps each request waiting 1 s | none | 893 | 3,098 |
| | 350 | 988 | 1,681 |
| | 60 | 386, 2 of 188 refused | 381, 2 of 192 |
| Answers 1,000 lookups a second | none | 979 | 1,016 |
| | 350 | 1,072 | 1,150 |

The catalog makes 512 lookups at once, so more requests help only while each waits for its slowest
file. If lookups queue, eight requests would outlast their timeout and be looked up twice. So the
number in flight halves its excess over two whenever lookups take 1.5 s. In the last two rows a
fifth to a third more bundles than before are unresolved for a moment. Which kind the real store
was is not known.

## What went wrong

| Wrong guess | What happened | Fix |
|---|---|---|
| Every run's last commits should go at once | A dozen runs end together, and used up the catalog's slack just before the last one needed it. Last result to done took 245 ms at the median | Only a small run, or the last of all the work, goes at once: 47 ms (aa833c4) |
| Any late answer should slow the batches | A dozen submits make their own answers late. Batches then gathered for over 2 s, and took a minute to recover | Only batches' answers count, and the time eases faster (37926ca) |
| Each run can have its part of the backlog | Each newcomer got a part on top of the others', and brought its sharers along. Under a limit on swaps the backlog stood at 2,200 jobs, six minutes' worth | One limit for all, and eight jobs that a run may always have (37926ca) |
| The mean spacing of recent answers is the catalog's pace | It includes the burst. At 20 a minute, 4 of 78 requests were refused | The spacing of the last answers before the refusal (37926ca) |
| What a request may carry can be remembered | On real processes, a limit on swaps that appeared between runs met a request of several hundred jobs, and the last stayed unresolved for 60 s | It falls back to 64 when the cluster is idle (b49fded) |
| 500 jobs always fit in a request | A job has a file for each checkpoint, so by arithmetic 500 of an hour each pass the link's 64 MiB. With a smaller limit in virtual time, the same request went again and again, and its 256 jobs stayed unresolved | A request stops at 10,000 files |

Still true: a limit on swaps that appears in the middle of a fast run leaves up to eight full
requests unresolved, until the catalog has worked through them.

## Why a job is open

The scheduler took two `open` answers in a request for a limit on swaps, so a store that failed the
catalog's lookups showed as "waiting for the catalog". The catalog now answers `Deferred` past its limit.
Both causes still shrink the requests, which is right for a throttling store too.

Sealed jobs moved into `CommitQueue`, from which the backlog and the unresolved jobs are derived. The
wait for a pause in submits stays, and now also holds back a full quota: see
[sharing-scans.md](sharing-scans.md#a-burst-of-submits). The rules for a last batch and for resends were
kept without measuring them again.

## The gap after a refusal

The gap was a guess that eased by 1% an answer, which [took minutes](bugs/slow-pace-after-a-refusal.md) where answers are seconds apart.

| Option | Verdict |
|---|---|
| Ease by time, not by answers | Not built. The pace is then a sawtooth, and each tooth ends in a refusal |
| Drop the gap, and go by the measured [turns](every-turn.md) | Not built. They need four answers with a queue, which is 40 s at 6 a minute, and say nothing of a catalog that refuses for want of room |
| **Each answer sets the gap from the queue that it reports** | Chosen. The queue ends one turn after the newest request's, so one answer gives the spacing. With no queue the gap halves at least. It took the place of four constants |
