# Rollbacks that stack, and what a bundle was made from

This is the design of 0.2.0. [One history](one-history.md) has what changed since.

In 0.1.0 a rollback put back what its run had replaced, unless a later run held the bundle. With two bad
runs, rolled back in either order, both commands exited 0 and a bad run's rows stayed. `table` then named the
rollback, with the digest of the function that it had undone. Nothing recorded what a bundle was read from.

## What a rollback puts back

| Option | Finding |
|---|---|
| Walk the bundle's undo log past rolled-back runs | The log has no entry for a run that was superseded, so it would skip that run without a word. It also ends at expiry, where "absent" and "forgotten" look alike |
| Mark runs as rolled back in their records | Submits open out of order, so the marks would depend on arrival |
| **An index of each table's runs, from which the marks are derived** | Jobs' outcomes are never forgotten, and say who reached a bundle and whether the files are still held. Format 1 converts record by record |

A rollback only changes which runs stand, and each job makes its bundle right. `restore --to` is the same
with many runs, so it needed no second mechanism and can be rolled back. It is therefore "as if no later run
had been sent", which differs from the run's Iceberg tag only where a newer run committed first.

Rows that a superseded run never made are not computed by the rollback: its sources may have changed or
expired, so they would not be that run's rows. The job gets a final outcome, `conflicted`, which users see as
a failed bundle. `failed` would have had the scheduler compute a bundle eight times to no purpose.

My first guess was that only rollbacks needed this. But a cancelled run that is resumed after a rollback
ended `done` with its bundles superseded by rows older than its own, and so did one that crossed a run which
reads its own target. One rule covers both: superseded means that a newer run replaced the rows whole.
Letting the older run write was rejected, since that gives up P3.

In 3,000 seeds beyond the fixed share, the simulator found three (2764, 3139, 3184) where the answer to such a
run depended on whether a rollback's commit shared its request. A holder that replaced the rows whole now always
supersedes. Random scenarios never crossed an update with an older run's commit, so one in seven now sets that up.

## Lineage

| Option | Cost for one run of 42,000 bundles |
|---|---|
| Input files in each bundle's record | Hundreds of bytes in every commit |
| A hash of them in each commit | 42,000 values that never compress; changes the manifest and the scheduler |
| Only the source's version, compared through the undo log | Nothing, but wrong once that version expires |
| **Ranges of marks, stored once at the open** | One range for each stretch of the source that one run or import wrote. Commits store nothing more |

A mark is the run that made a source's bundle, or the import version that last changed its files. So undoing
a change makes downstream bundles current again, while importing the same files anew after other ones does not.

These costs are counted, not timed. An open that reads a target scans its bundles in the range, in the
deciding loop, as `drop` does. `table` scans its own bundles, and a source's only if its version has moved. If
twelve such scans are too slow for a `stale` command, cache each table's marks by version: they are a few ranges.

An update records only what it read, and does not inherit the inputs of the rows beneath it. To rerun it
because those changed would apply it twice.

## Half-rewritten sources

`close` as the way to accept a mixture was rejected: runs also close by expiring, so after a week the mixture
would be read unawares. No flag was added, since finishing, undoing or rerunning those blocks always works.
