# Scheduling hot bundles and many runs

A 40x bundle is three quarters of the users' deadline, size does not predict CPU cost, and one
analyst's 20 bundles must not wait behind a dozen runs. The code is `crates/scheduler-core/src/work`,
first in 2067888.

Unless they say otherwise, figures are from `cargo bench -p rebundle-scheduler-core`: the real
decisions, model workers and a virtual clock. An option marked "switched off" was measured by
removing that one step from ff3b876, and was never committed.

## Free input is computed, not stored

A job keeps its accepted results and its leases. What is free is the rest. Splits, checkpoints,
expiry, backups and takeovers all only add or drop a lease, and a result is judged by overlap alone.
So the heuristics below can waste time but cannot change a row, and leases need not be stored.

## Hot bundles

600 bundles on 24 slots, six of them 40x. Time over work divided by slots, five seeds:

| Option | Hot by size | Hot by CPU alone |
|---|---|---|
| Costliest first, splitting switched off | 1.33 to 1.44 | 1.51 to 1.63 |
| **Costliest first, and idle slots split the task with the most time left** | 1.01 to 1.02 | 1.01 to 1.02 |

Cutting hot bundles into fixed pieces at dispatch was considered and not built. It cannot see a
bundle that is hot in CPU alone, so splitting would be needed anyway, and every cut inside a row
group reads its dictionary pages again.

## A small run behind long tasks

20 bundles take 0.66 s on eight idle slots. With the slots full of minute-long tasks:

| Option | Beside 1 user | Beside 12 users |
|---|---|---|
| Fair share at dispatch only (pre-emption switched off) | 64 s | 67 s |
| Pre-emption, ties by recent slot time (2067888) | 1.2 to 2.1 s | 4.2 to 81 s |
| **Pre-emption, ties to a user with a small run** (79b1f6d) | 1.2 to 2.1 s | 4.1 to 4.9 s |

Pre-emption needs no message of its own. The scheduler asks for a split again on each answer, until
about 200 ms is left, so nothing is lost. The ranges run from row-wise to unsplittable functions.

Wrong guess: that recent slot time would favour the newcomer. With more users than slots, users who
were waiting, or whose long task had not reported yet, had none either, and won the freed slot.

Slots held are evened out, not tasks started. Otherwise long tasks buy a larger share.

## Fetching ahead among users

Tasks were queued ahead only among one user's runs or one scan's, and never beside Python, which cost a
mix half its speed on a distant store. Now the decision for a slot is made one task early: a slot counts
for the last task that was promised it. Three users on 8 slots in virtual time have over 90% of slots
with a task queued, where they had none, and slot times within 10%.

That alone gave a user with tasks of 2 s three quarters of the slots beside one with tasks of 50 ms,
since a worker moves a queued task to the slot that frees first. So a task over three times as long as
another scan's is not queued. It has the least to gain.

Each small run was due one slot at least, so twelve in one scan were due 12 of 4, and every round took
back every queued task: 110 tasks for 32 bundles on real processes. The least is now for each scan, and
the model leases at most 34.

## A small run behind `max_active`

A lane above the limit would break the limit. Reserving places would leave `--max-active 12` running
eleven. So a small run swaps places with the newest long one, which keeps both limits. The cost is
that a run can go from `running` back to `queued` for a few seconds.

## Stopping a function that fails everywhere

"The first N bundles failed" is the wrong test. The costliest go first, and they are the ones that
run out of memory. So after eight failures and no success, the run tries 16 bundles from across its
range, and stops only if all fail. Bundles with no rows count for nothing, since the function is
never called.

## Scale

10,000 workers, 12 active and 100 queued runs of 42,000 bundles, one event to a step.

Wrong guess: that a backlog of ten seconds of the catalog's recent work would never stop a healthy
cluster. Costliest first sorts tasks by size, so those that start together end together. 120,000 jobs
were sealed within seconds, and all 10,000 slots then stood idle for 15 s (37926ca). Since ff3b876
the backlog also allows one task for each slot, and eight full requests may be in flight, not four.

In the same run, heartbeats alone took two thirds of a core, because each one made the scheduler
decide again not to queue a task ahead. That decision now stands for 20 ms.

The whole of that dozen, with a takeover after 50 s, now settles 6,260 bundles a second in virtual
time with sharing and 6,910 without. The scheduler's steps took 67% and 36% of a core, by the wall
clock of a 32-core EPYC with a load average of 50. Seven and four steps took over 50 ms, the longest
1 s. Recovery from the records took 4.4 s and 0.7 s, and no worker expired.

## The start and the tail of a quick run

Job B on 200 bundles and 8 slots takes about 2 s, so tens of milliseconds count. Every event of the
scheduler and the worker was logged with its time, in a development build. The load average was 85
to 105, so only the order of events and the shortest waits mean much. One run of 3.4 s:

| Step | ms | |
|---|---|---|
| The command starts, until its submit arrives | 36 | 20 of them before `main`, in a library that calibrates a clock. SlateDB's `foyer` cache brought it in |
| Describe, check, record, open, record, first lease | 17 | Each waits for the one before by a rule |
| A slot holds no started task, in mid-run | 15 a slot | Mostly the last 16 bundles, which were not fetched ahead. A lone worker now does so to the end |
| The tail | 54 a slot | See below |
| Last result to `done` | 15 | Two requests in turn: the first left before the last seal was durable. It now waits for it |
| `done` to the command's exit | 5 | |

The tail had three causes.

- **The largest ordinary bundles ran last.** Costliest first gave the hot bundles to three slots, and
  the next in size were queued behind them for the whole run. A worker now takes back a task that
  three for each slot have passed (621b0fb). Choosing the slot by bytes was not built, since it cannot
  see a bundle that is hot in CPU.
- **No task with under 300 ms left was split**, which is ten ordinary bundles here. The least is now two
  ordinary bundles' time, from 50 to 300 ms (d981df0). No more whole bundles are split than before.
- **Idle slots waited for a round**, every 50 ms, and each round only doubled the pieces. A round now
  follows as soon as the number of idle slots changes.

In virtual time, a run with 1,027 ms of work for each slot went from 1,107 ms to 1,062. On real
processes, in eight runs of each build, alternated in fours and slowed to 6 to 9 s by other work,
the median time that a slot was without a task fell from 73 to 26 ms in mid-run, and from 120 to 66 ms
in the tail. The noise hid any change in the whole time.

Not changed: a reply that is lost at the very end still costs 200 ms. That is one run in 25, and a
shorter wait would call bundles unresolved whenever a machine is busy.

## Slots that idle while every active run ends

A run keeps its place until it has settled. When twelve end together, 10,000 workers waited up to
3.5 s for a lease.

| Option | |
|---|---|
| Free the place once the last task is out | Not built. More than `max_active` runs would show `running`, and a run whose task fails would need its place back |
| **Lend idle slots to the head of the queue** | The limit and the queue's order stay as they were. Borrowers are at most as many as the places, which bounds memory |

Slots are held back for the active runs' splits and backups. Otherwise a borrower would take each one
that fell free, and an active run's hot bundle would never be split.

Borrowers start a scan of their own. The ending dozen still has 12 of its scan's 16 seats, so the next
would have been cut into four and eight, and read its source twice.

In virtual time no slot of 50 is ever seen idle while a run has work. On real processes the aim
is **not shown**: `bench/load fleet --steady 100s` was run twice, on a machine too busy for it.

| Load average | Settled a second | Lease: median, 99th percentile, longest | `status`: the same |
|---|---|---|---|
| Before, also loaded | 5,367 | 2.3 s at the 99th, 3.5 s | |
| 107 | 2,324, so the runs did not end in time | 219 ms, 2.2 s, 3.5 s | 158 ms, 1.3 s, 1.6 s |
| 60 | 4,843 | 4.9 ms, 830 ms, 1.7 s | 50 ms, 600 ms, 900 ms |

In those runs all twelve borrowers started in one step, as after a takeover, where such a step has
taken a second. Large runs now begin to borrow one at a time. That was not measured.

On an idle machine, at c723dce, the same command settled 5,492 bundles a second, with a lease's 99th
percentile at 13.6 ms and the longest at 422 ms. So the aim is met.

## A small run beside its own user's dozen

On real machines 20 bundles took 8 to 21 s beside the dozen, and 2 s on a nearly idle cluster. No
benchmark here had shown it, since `small-run` always gave them to another user, who is due half of the
slots. The same user's thirteenth run was due a thirteenth: 8.6 of 112 slots, so three waves of tasks,
each slowed by a saturated store. On 8 slots it had one.

| Option | |
|---|---|
| Let the small run pre-empt up to its user's whole share | Not built. Cuts cost files and second reads, and stopping an unsplittable task loses work |
| **It gets its user's slots as they fall free, and may keep them** | The same work is done in another order. Nothing is queued ahead meanwhile, or its tasks would wait behind long ones |

`bench/load own-small-run --bundles 170`, in development builds of d6940ba and of this change, side by
side on 24 cores at a load average of 70 to 100. Three seeds:

| | The small run, s | Until all were done, s | The dozen read, GB |
|---|---|---|---|
| A thirteenth of the slots | 3.87, 4.29, 4.87 | 13.6, 13.5, 13.6 | 5.07, 4.39, 4.41 |
| **First** | 0.69, 0.96, 1.22 | 11.6, 12.2, 12.7 | 5.03, 4.58, 4.34 |

Idle, it took 0.3 to 1.3 s. In virtual time, on 112 slots, it went from 2.9 s to 1.3, and the dozen
from 78.07 s to 78.27, against 78.01 alone. The change was not
tried on many machines, where the one wave that is left still waits for the store.

That depended on slots falling free. When the dozen's tasks happened to start together, the model's
small run took 3.2 s. So it may now also cut its user's splittable tasks, and takes 1.5 s, against 1 s for
one of its tasks. Beside one other user, 20 bundles on 8 slots take 1.2 s against 0.65 idle. **Beside
twelve users they take 4.1 s**, since a thirteenth of the cluster is one slot. Giving small runs more
than their user's share would let a stream of them starve everyone else.

## Tasks that start as they are taken back

A run of the takeover benchmark left 23 files unused while counting no slot time as redone, which looked
like work that a takeover had lost. It needs no takeover. With `3000 0`, in a development build at a load
average near 40, one scheduler left 34 of 36,034. It had taken back 66 queued tasks, and made no split
and no backup. In 32 of the 34 the two uploads were at most 15 ms apart.

The scheduler takes a task for queued until it hears otherwise. A bundle of ten rows can start and be
uploaded before the revocation arrives, and by then it is leased again. The first result wins, and the
other file is collected. The bundle was not sealed when it was leased again, so P4 is not touched, and a
task that is thought to be queued is charged no time. Leasing it again only once the worker has answered
would save those milliseconds, but leave a slot idle for a round trip each time. We left it.
