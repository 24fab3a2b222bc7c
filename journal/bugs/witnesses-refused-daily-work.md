# The guard against joins of two forks refused daily work

Found by an independent review. It blocked a job that imports its last blocks again, a reorg that both sources took by
`--replace`, the upsert that brings a reorg into its table, and a join that only had to get shorter.

**Cause.** Each retraction counted as a reorg, and a replacement left no record. The target counted as a source that lags,
and blocks counted that the first import no longer had.

**Fix.** A hash that comes again confirms its block and all before it. Such an import, or a replacement, is recorded as
being ahead of the other. An upsert's target and blocks beyond the import's end are left out.
`Flow::required` alone did not tell an upsert, as it has the bases of all arms.

**Tests.** `imports/retractions/joins/`.

**Cost.** An import that is recorded as ahead is taken to have the other's next reorg of those blocks already.
