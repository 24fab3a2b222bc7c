# Joins met two forks, and dropped their rows

The rule that is described here has been replaced by that of [doubts.md](../doubts.md).

Found by an independent test of the documented limits. Logs took a reorg and transactions did not, and neither had
`block_hash`. Or two inputs shared only forked blocks, and named no chain. The join exited 0 without those rows.

**Cause.** Only hashes made a fork, and only between inputs that were known to be of one chain.

**Fix.** A retraction is recorded with each other import that names its chain, where one of the two lacks hashes. The
blocks in which both had rows are a gap to their joins, through any tables, until the other retracts, replaces or
declares them. A dispute of under 1,000 blocks is a gap to a join without chain IDs too. The plan says which sources meet.

**Tests.** `imports/retractions/joins/`.

**Cost.** Two unnamed chains that share under 1,000 blocks need `--allow-other-chain` to be joined. Imports with neither
hashes nor a chain's name cannot be known to share a chain, and are not compared.
