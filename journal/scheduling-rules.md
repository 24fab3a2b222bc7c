# The scheduler's rules, with their constants

The policy of 0.2.0 in full. `docs/concepts/scheduling.md` has what a user needs of it. [Scheduling](scheduling.md),
[splitting](splitting.md), [sharing scans](sharing-scans.md) and [pacing](pacing.md) say why.

## Admission

A submitted run is running, queued with a position, or refused with exit code 3 and nothing left
behind. Queued runs survive restarts. The limits are `scheduler.max_active`, `max_queued` and
`max_runs_per_user` in [the settings](../docs/reference/settings.md).

The queue takes users in turn, and one user's runs by priority and then by age. So a position can
grow when another user submits.

A *small* run has at most 64 bundles. When every active place is taken, it swaps with the newest run
that has 1,000 or more bundles pending. That run shows `queued` until a place is free again, and
keeps the tasks that it has. Small runs may take one place in eight this way, so with `max_active`
below 8 they queue like any other.

A run keeps its place until it has settled. Once the active runs have handed out all their work,
slots that they cannot use go to the head of the queue: to `max_active` runs at most, which go on
showing `queued`. So `max_active` is how many runs have a share of the slots, and at most twice that
many have work under way. Queued runs start together until they have 20,000 bundles between them,
and go on sharing their reads as each gets its place.

A queued run that is cancelled, or stops because it fails everywhere, shows `running` while its
commits settle, but takes no place.

A run is refused if an unfinished run is rewriting its source in the same blocks. A run may read and
write one table, since it reads the version that was current at its submit. If a source is
rewritten, replaced or collected while a submit is being checked, the check starts again. After eight
checks the submit is refused with exit code 3.

## Who gets a slot

1. The user who holds the fewest slots. A run that shares a task with eleven others holds a twelfth
   of its slot.
2. That user's run with the highest priority. Among equals a small one goes first, and otherwise the
   one that holds the fewest.
3. That run's costliest bundle, among those that the most runs can read together.

A task that only uploads holds no slot.

Cost is the bundle's bytes. A bundle that took four times as long as its size predicted is
remembered for later runs over that source, and its neighbours move up at once.

When a run holds less than its share and no slot is about to fall free, the scheduler frees one.
A small run may take all of its user's share this way, as far as that loses no work.

| Task | What happens | Work lost |
|---|---|---|
| Queued on a worker | Taken back | None, unless it has only just started. `redone_ms` leaves that out |
| A backup attempt | Stopped | None that counted |
| Splittable | Reports what it has and hands back the rest | None |
| Not splittable | The youngest is stopped after a second's wait, at most twice for one bundle | That attempt |

A function cannot be interrupted inside a call. If a stopped one keeps the slot's next task waiting
for a second, the worker restarts that slot.

A run skips the bundles that a newer run has already committed in the same table. They end as
`superseded`.

## Idle slots

While work is plentiful, each slot has one more task queued, whose input it fetches ahead. One that
is stuck behind a long task moves to another slot. A run whose tasks are far longer than another's has
none queued. A hot bundle that would outlast all pending work is split at once.

When nothing is pending, idle slots get, in this order:

1. Tasks that are queued on other workers.
2. Half the unread input of the task with the most time left. A bundle is split only if it takes
   three times as long as an ordinary one, or over 10 s. So an ordinary bundle stays one file,
   unless it runs long enough to reach a checkpoint. Time spent waiting for the first input does not
   count, since each half would wait again. After 48 attempts at a bundle, a piece under 8 MB is
   split only once it has run for 10 s. Until a run has three results, a bundle is split if it
   looks like taking 2 s, and a row-wise one of 256 MB at once, into pieces under 64 MB.
3. A backup of a task that has not moved for 3 s and four times its expected time, that has waited
   3 s for the store, or whose worker has been silent for 2.5 s. The first attempt to report wins, and
   the other is stopped.
4. The work of queued runs.

A worker is *slow* while most of its tasks take over three times as long as expected. It gets work
last, has none queued, and its tasks are backed up sooner.

## Shared scans

SQL runs over the same sources read each bundle once, up to 16 runs in a task. Their versions may
differ: they share every bundle whose files are the same. Row-wise runs share with row-wise ones, and
block-local with block-local. Python, and SQL that sees a bundle whole, read alone. So does a run
with under an eighth of the others' bundles. Runs of lower priority join a task only if they are at
most half of it.

A run that joins late starts with the bundles that the others have left, and then reads the rest with
the other late runs. Hot bundles that are under way when it joins are handed back, so that their rest
is shared too. While more submits are on their way to a new scan, it takes its cheapest bundles first.

A run that fails, or uses too much time or memory, in a shared task tries that bundle again alone.
No run uses a retry for it. A run that does this repeatedly stops sharing.

## Failures

| Event | Effect |
|---|---|
| A worker's connection closes | Its work is leased again after 2 s, from its last results |
| A worker is silent | The same, after `scheduler.lease`. If it returns, it keeps whatever nobody else has finished |
| The store fails a task | The task is leased again. The worker rests for up to 2 s |
| The function fails | The bundle is tried three times, and then fails. The others go on |
| The function has failed eight times and never succeeded | Only 16 bundles from across the range are tried. If all fail, the run ends with the rest `pending` |
| The scheduler is replaced | Workers keep their work. New leases wait until they are all back, or for half a lease, and at most a whole one while they keep arriving |

Only the function's own failures use retries. `rebundle resume` gives failed bundles three more.
A run keeps the first 1 MiB of what its function prints.

## Pacing the catalog

The scheduler is not told the catalog's limits.

- Commits go at once when the catalog is idle, and for a run's last bundles. Otherwise they gather
  for 250 ms, or until there are 500.
- Late answers lengthen that time. A refusal also sets a least gap between requests. Prompt answers
  shorten both. Lost replies and single late ones change neither.
- Each answer says how long the catalog waited for the store, which does not count as late. Up to
  eight full requests are in flight, and as few as two if answers are late or that wait passes 1.5 s.
- A reply that is overdue makes its bundles `unresolved`, and the scheduler asks about them. Overdue
  means three times the usual wait: from 1.2 s to 2.5 s, or from 200 ms at the end of a run.
- The catalog says why it leaves a commit `open`. If it is limiting swaps, or the store fails its
  lookups, each request carries a little more than the last one landed, and runs take turns. A file
  that was not found does not count.
- Submits that overlap share their requests, which gather for 90 ms. A lone submit does not wait.
- Dispatch stops while the sealed backlog is more than about ten seconds of the catalog's work, plus
  one task's worth for each slot unless swaps are limited.

`rebundle status` says what a run is waiting for: `admission`, `slots`, `catalog` or `store`.
`GET /api/v1/pressure` gives the pace found, the refusals and the backlog.
