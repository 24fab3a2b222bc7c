# The upgrade kept 0.7.0's verdicts on forks

Found by an independent test of upgrades.

**How it showed.** After the upgrade to 0.8.0, a refresh joined two forks, and an upsert kept an orphaned `updated_at`. Both exited 0, and a new cluster refuses both.

**Cause.** 0.7.0 counted a sparse import's earlier overlap as having taken a later reorg, and took rows that differ in a column named like a stamp for the same. 0.8.0 stopped both guesses, but read their stored results.

**Fix.** One step reopens a doubt that a version from before its reorg had cleared, unless that version was a reorg itself, or every table that reads the import has followed. Another drops each retraction's `same_until`,
which has a say only in rows that were made before it.

**Test.** The last two in `upgrades::pipeline`.

**Cost.** An update of a table that has yet to follow any `--from-block` from before the upgrade is refused until the table is refreshed. A reorg that has left the log of the last 100 edits is not judged again.
