# The order of submits

A run took its place in the order when it opened. So a buggy submit that exited 4, was interrupted, or
was slow to check could open after its own fix, and overwrite it. A cluster test that held the `PUT`
in a proxy showed it, with every command but the first exiting 0.

## Options

| Option | Verdict |
|---|---|
| The client's clock | Two laptops disagree, and no promise may rest on a clock |
| Number a submit when it arrives | Mends the slow check only |
| Send the table's revision, and refuse a stale one | Refuses one of two submits that race, after a check of minutes |
| Order by a revision that the client has read | Two submits that read the same one tie. Either rule for the tie is wrong for one of the two orders in which they may have been sent |
| Open the late run as the newer, and have it skip the other's range | It skips bundles that the other never commits, and rollbacks would need a second order |
| Numbers from the scheduler's term and a counter | No write, but a scheduler's state that is restored alone would give out numbers below the catalog's |
| **Reserve the sequence number at the catalog, before sending** | Chosen. Commits, rollbacks and listings compare the number as before. It costs one request and one state write for each submit, outside the scheduler's paced link |

Only the last was built. A reservation names its run ID and user, so no number serves two runs. That
also gives `cancel` something to withdraw: it voids the ID's reservations, in the same machine that
opens runs, so exactly one of the two wins. An ID that nobody reserved is still an unknown name, so a
typo in `cancel` exits 2. A later submit may use a withdrawn ID.

Repeating a command takes a new number. Keeping the ID's first would make a corrected function, whose
first version was refused last week, quietly older than every run since.

## A submit with no number

| Option | Verdict |
|---|---|
| Number it on arrival, and trust that | Every program keeps working, and the fault stays, by default |
| Refuse it always | Breaks programs that only ever add new blocks |
| Answer its first try with a 503 or a redirect | Two tries can be held in the same queue, and `curl` and `urllib` follow no redirect of a `PUT` |
| **Accept it only where it overwrites no run** | Chosen |

It could still take a higher number than a run that began after it was sent and is being checked. The
catalog remembers such runs, and refuses the other's open instead of letting it be superseded.

## What is left

- A submit that is refused leaves its reservation, about 100 bytes, until it [lapses](limits.md).
- A cancel that is itself held up can withdraw a later submit of the same ID. That submit is told so.

## Drops and publishes

At first a late submit was ordered only against runs. An independent check showed the same loss with `publish` as the fix: the late run overwrote the published table, and after a `drop` it made the table again. Each drop, publish and restore now notes on its names the last number given out, and an open with that number or a lower one is refused.
