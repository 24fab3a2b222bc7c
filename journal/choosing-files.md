# The follower chooses files, and the import judges them

## The problem

The [first follower](following-a-folder.md) had its own reading of names, hashes and coverage. An independent test of feeds found fifteen bugs there. It took another partition's file, a resent one or a late one for a
reorg, and erased sound rows for good.

## What it takes from the import

| Fact | From |
|---|---|
| A file's hashes | The source's columns, so that hex text in bytes reads alike |
| Whether the source has a file | Its ETag, or its checksums |
| Where the source ends | Its coverage |
| Whether two files are of one dataset and partition | The patterns that the checks of shards use, in `sources/src/series.rs` |
| Whether overlapping files are shards or copies | The import's refusal |

The last row is the main decision. A look gives a short list of *attempts*, such as all files that reach the reorg, then only those that look like shards, then none that overlap. Each is an ordinary import, and the first
that passes ends the look. An append that is refused is tried as `--from-block`, which can take a shard whose first rows the source has. No attempt drops a hash that is not orphaned.

## Finding orphans

Files are replayed in the order of their times, after the source's own. One that disagrees with an older one orphans the older files from there on.

| Option | Why not |
|---|---|
| Stop at every fork that only times decide | Logs have no `parent_hash`, so that is nearly every reorg |
| Orphan only the files that disagree | The old fork's later files overlap nothing yet, and would be appended to the new one |
| Orphan all older files | That was the bug: shards, and ranges that land out of order, are older than the winner and of its fork |
| Let the follower tell shards from copies by a digest of each block's rows | A second importer again, and all data would pass through its machine |
| Import a half orphaned file whole, and retract it next | A refresh now follows every import, and would publish known orphans. The file is cut instead |
| Take back an orphaned file once a later one begins at its end | It heals a parallel exporter, but lets a late copy of an orphan in for good |
| Import nothing before the horizon | A partition that lags, or a backfill, would be left out. Only a file that could be a forgotten orphan is |

Sparing a file by mistake heals, since the exporter extracts its blocks again, and the new file then disagrees with it. Orphaning one by mistake does not. So two guesses spare: the files of a reorg that may be the same one,
and named files of another partition.

A fork begins at the first block that differs after the last that agrees, even if a later block is the proof. Among shards that would retract the others' sound rows, so there it begins at the proof.

## A reorg whose later files came first

The source then has the new fork's hashes after orphans, and the import takes those to cover the orphans' blocks.

| Option | Why not |
|---|---|
| The follower counts rows, and passes `--replace` | It cannot count those of a file that was overwritten, and counts do not show equal rows |
| The import takes any block that gains rows for a fork | Two exports that each lack other blocks would pass, also by hand |
| First import the later files with `--from-block`, to make a seam | That loses the sums of an overwritten file in the same bundle |
| The follower tells the import that the lost hashes are orphans', and the import compares the rows of all other blocks | It would end most of these waits, where the new file also has a block that the old one lacked. It has not been tried |
| **The follower names the file, and waits** | Chosen. It never passes `--replace`, so every import of its own keeps the rows of each block that keeps its hash |

## What no follower can know

A file with only new blocks that lands just before its reorg's first file looks like the old fork's last. A fork that comes back looks like a late copy. The follower names both, and waits.

## Cost

Each look asks for the source's hashes near its end. A local file whose size the source knows is read for its checksums, at a start too, however old it is. At a start, the source's files of the last 1,000 blocks are read if the folder lacks them.
