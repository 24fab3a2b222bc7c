# Holes in what earlier releases imported

[Censuses](censuses.md) replaced this design in 0.6.0. Its code is in commit 3973e37.

Releases before 0.3.0 took a file to hold every row between its lowest block and its highest. 0.3.0 surveyed each source's present version
once, and kept one set of unsure blocks. That set meant both "replaces no rows" and "has no rows to lose", and went with its version.

A block of an older table is now in one of three states, by the files that its run read:

| Those files | Replaces a target's rows | May be replaced from a hole |
|---|---|---|
| Vouch for it | Yes | No |
| Were read, and have no rows there | No | Yes |
| Cannot be read, or expired unchecked | No | No |

A survey's record has the marks of its files, so it serves every version that shares them, and is never deleted. A later pass can only lift
doubts. So the verdicts of 0.3.0 need no migration: an empty one stands, and any other gets a second pass. Runs of 0.5.0 record all three
states when they open. Those of earlier releases are traced back each time, since a file may have come back meanwhile.

| Option | Why not |
|---|---|
| Survey each older table's own rows | It reads every table, and a filter's quiet stretches look like holes |
| Doubt all of a table whose version has expired | After an append, most bundles still have the same files. Their marks show which |
| Write the result into each older run's record, once | A file that is away at that moment would leave its tables unsure for good |
| Hold a commit until an unreadable file is back | A run whose file is lost would never settle |

An append to a source keeps its unsure blocks, also those of a file that was only away. Importing the whole source again lifts them.
