# Following a folder

## The problem

A team's loop was three imports and a refresh, and somebody had to find each reorg's block by hand. A follower must survive `kill -9`, run twice during a deployment, and start
beside files of forks that are long gone.

## No state

| Option | Why not |
|---|---|
| A cursor file, or a record in the catalog | It can disagree with the source after a `restore`, a second follower or a lost reply |
| Work out the whole winning chain, and import the difference | A file that is half orphaned has to be cut, which `--from-block` does already, but only for a file that the source has |
| **One ordinary import at a time**, chosen from the folder's hashes and the source's | Chosen. Every guard of `import` stays in force, and the choice is a pure function |

Each look rebuilds the forks from the files' times: a file that disagrees with an older one orphans all older files from that block on. Retracted hashes come from the catalog, which
has kept them for the guards all along. Without those, a late copy of an orphaned file would be the newest, and win.

## Orders that matter

- **A reorg comes before any append.** The other way round, the new fork's next file is appended, and then retracted with the old fork. Its hashes would be passed over for ever.
- **The revision is read before the source.** Otherwise a second follower, which had planned the same reorg, would repeat it over the blocks that the first has appended since.
- **A file with no new block is still offered to the import, once.** The first design skipped it, as the source had all its hashes. That would have lost every shard but the first, without a word.

## What a missing hash means

In logs, a block with no rows has no hash. That shows a fork only if a *name* says that the file holds all of the block. For files without names it could as well be a shard, or a file that came late,
and to retract on that guess would lose rows. A shard is compared in this way with the same shard of another load. If rows have only moved to another shard, that one brings them back.

## What times may decide

Take files A and B that disagree, and then C, which shares no hash with either and names no parent. If B was a reorg and C follows it, or B was a late orphan and C follows A, the
folder has the same bytes. So no rule is right in both, and one that waits stops every reorg of logs.

| Option | Finding |
|---|---|
| Wait at every fork until a later file links to one side | Files that are cut at ranges never link |
| Take a fork that comes back like any reorg | An upload of the old fork that was under way would take the source back |
| **Times choose the tip, and all other evidence can stop that** | Chosen. A next file with an overlap or a parent confirms the choice, or makes the follower wait. One without is an append like any other, and rests on the same assumption |

A file with retracted hashes used to pass for a late copy whenever the present fork's file was still there. Now that needs evidence: a later file that shares a hash with the source, or
later blocks of the source that no new file disputes. An exporter whose chain has gone back writes all of those again.

## Not measured

The follower lists the whole folder at each look, and an import lists it again. At its start it reads the hashes of all files but those that the source has by name and size.
