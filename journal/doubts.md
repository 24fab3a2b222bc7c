# Doubts: the block number names the reorg

## The problem

Where two imports lack hashes, nothing in their rows says whether they are on one fork. 0.7.0 guessed, and two of its guesses permitted:

| Guess | What it let through |
|---|---|
| A sparse import whose overlap ends near the other's new end has had the reorg | A join of two forks, when the reorg came between the two extractions |
| A column named like `updated_at` describes the extraction | An upsert that kept orphaned values |

A third guess refused: a `--replace` of the last 1,000 blocks counted as a possible reorg. And only imports that named the same chain were
compared at all, so two exports without `chain_id` joined two forks freely.

## The rule

A `--from-block N` that changes rows, or cannot compare them, puts each other import's blocks from N on in doubt. So does a version whose hashes
change, from the first that does. Pairs that both have hashes, or that have different chain IDs, are left out. A `--from-block` or `--blocks` ends
a doubt in the blocks that it covers. An import that ends a doubt from the same N raises none on those that have taken that reorg.

## Options

| Question | Option | Finding |
|---|---|---|
| Who is spared by "the same N"? | Only the import that raised the doubt | With three imports, the last one doubts the second. If an undeclared stamp makes every import a change, that goes round for ever |
| | Whoever has no such doubt open | It spares an import with hashes that was never doubted, because the first had hashes too. Its join to the third then mixes forks |
| | **Whoever raised that doubt or has ended it** | Chosen. The new doubt is stored as ended, so that the next follower finds it there, and so that a `restore` opens it |
| Does an unchanged `--from-block N` that comes first count? | Yes | A sparse import would never wait. But a daily job gives every import the same N, and a reorg between two extractions would pass |
| | **No** | Chosen. That import is repeated, which changes nothing and ends the doubt |
| Are new blocks beyond the old end a change? | Yes | Each daily overlap would block the joins to an import that is only appended to |
| Does a `--replace` without hashes end a doubt? | As in 0.7.0 | Its files may be a correction of the old fork. Now it needs `--blocks` |
| When are chains compared? | At the import | `declare --chain` would lift no doubt that exists. So the join asks again |

These were reasoned. The chosen rule was then played in `state/doubts/tests.rs`: 5,000 random histories of two to five imports, with restores, after which
hints are followed in random order and every import counts as a change. Each ends within the test's bound of eight imports for each source.

**One loop remains, and its hint names the way out.** If a shared column differs though both imports are of the present fork, each `--from-block` passes
the doubt back. Repeating unchanged files proves nothing, so only `--blocks` ends that, and the refusal says so.

## Found on the way

- A `restore` of the import that took a reorg dropped the doubts that it had raised. If another had meanwhile appended the new fork's blocks, their join
  mixed forks. The restored import is now in doubt over those blocks.
- An import that never follows would gather a doubt for each reorg. Beyond 32 from one import, the oldest two are merged into one that doubts no less.
- An import beside the reorg's own may add rows after they were looked for. The commit then doubts all its blocks from N on.
- Shared columns were compared in the 500 blocks after the first change. A doubt now begins at N, which may be well before the fork, so they are compared in 2,000.

## Imports that end before the reorg

At first a doubt covered only the rows that an import had. So `txs`, which ended at 1980 when `logs` took a reorg from 1990, had none. An append of
its old files for 1980:2000 then joined two forks, with exit 0. It also went wrong the other way round: `txs --from-block 1990`, with no block from
there on, changed no row and so doubted nobody. Both were reproduced on the real programs.

Now a doubt is *awaited* from N to the end of the raiser's longer fork. While any of that is unnamed, whatever the import gains from N on joins the doubt.
A `--from-block` at or beyond the import's end compares nothing, and counts as a reorg.

| Option | Finding |
|---|---|
| Doubt every block from N on, for ever | `--blocks` could never end it, and each later append would need an option |
| Await only block N | `--blocks 1980:1995`, and then a plain append of the old 1995:2000, mixes forks |
| Cut the doubt to the import's end when a join asks | A table that was made from the appended rows would be forgotten once the import is restored or retracted |
| Let an unchanged overlap that stops short of N end it | It is an append by another name, and says nothing of the next files |
| Spare an import that has those blocks, but no rows in them | That was a guess: the new fork may have a row there. Its next append would be doubted anyway |
| Let an unchanged overlap doubt the blocks that it gains and another already has | It knows no more than a plain append does, and would stop every daily job whose imports differ in length |

The price is one `--from-block` or `--blocks` for each import without hashes after each reorg, also for one that stays behind the tip. A job that always
passes `--blocks` to such an import never waits, and one that meets no reorg needs no option.

## Imports with hashes, where they are quiet

A block without rows has no hash. So a changed hash now puts every other import of the chain in doubt, from that block to the first of its files that has a later row.

| Question | Option | Finding |
|---|---|---|
| Are later appends in doubt too? | Yes, as without hashes | Every import with hashes would need an option after every reorg |
| | No | Chosen at first. An import that lagged then took a quiet file of the old fork |
| | Unless the same command has a later row | A folder's files are written at different times, so only a file is one export |
| | **In the old fork's blocks, before their first file with a row** | Chosen |
| Where does a file without a range begin? | After the rows before it | A guess: the earlier export may have had those blocks, on the old fork |
| | **At its first row, or at the `--from-block` before it** | Chosen |
| Is an import with a later row doubted? | No | With two sparse imports, the second to take a reorg would doubt the first, since nothing records that it is the same reorg |
| | **In no blocks** | Chosen. That stops no join, and lets the same N name the reorg |
| What ends a follower's doubt? | Any later file | It may be from before the reorg |
| | A file written after the doubt | Both datasets are usually written before either follower looks |
| | Only having seen the first doubted block written twice | Chosen at first. An exporter that had nothing to write again stopped its joins for good |
| | That, or importing the next file after the doubt was raised | A lagging follower's next file may be of the old fork |
| | **That, or a next file that ends beyond the old fork** | Chosen |

An exporter that first extracts a quiet block after the reorg has byte for byte the folder of one that missed the new fork's rows, so no rule can pass one and stop the other.
Whoever follows a folder relies on its exporter to write a reorg's rows again, or orphans would stay in the same way. So the follower's import says that the exporter has gone on, and the catalog ends the
doubt in that commit. It takes no `--from-block` for that, whose refusal once ended a follower. An import by hand has no such exporter, and waits for the user's word.

**The generated reorgs cannot demand that imports with hashes never wait.** A quiet import that takes `--from-block N` first has the same files whether the reorg came before its extraction or after, and in the second
case its join would lack rows. `a_quiet_source_with_hashes_that_came_first_repeats_its_import` plays that. So the judge accepts a hint for such an import only if it has no row at all on the new fork, and was not the last to take the reorg.

## What is still not seen

- Appends without hashes whose forks differ in under three shared values. A filtered export can differ as much.
- An import that has gone on from orphans before another takes the reorg. Its joins and its next import are then stopped, but a function that reads it alone is not.
- A first import is taken to be on the others' fork. So are new blocks, until some import takes a reorg or [a shared hash differs](bugs/appends-of-two-forks-are-joined.md).

## Stored records

The record keeps its key, and 0.7.0's decode. Theirs have no N, so their first doubted block stands for it, as their hints said. Those that doubt no rows
are dropped when they are read. Retractions with `revised` stay, and still make an update wait. None is made any more.

## Tests

In `imports/retractions/joins/`, these pinned a guess, and now assert the refusal and the way on: the sparse import that comes first, stamps by name,
prices without a chain, and a reorg by `--replace` without hashes. The test that a replacement of the last blocks makes an upsert wait is gone, since that
declares a correction. Six `known_issue` tests became ordinary ones, or were merged into one. Two more, here and in `upgraded.rs`, now state what is assumed.
Three tests elsewhere joined an unrelated import across a reorg, and gained a `--blocks`, a `--chain` or a retraction at the true end.

The generated histories of `testing/oracle/src/forks` accept a blocked refresh only if an import lacks hashes, and either the imports began at different
blocks or the hinted one has the same rows on both forks. They type each hint, at most six times, and then demand the chain's rows.
