# Freezing the migrations

## The problem

The 25 steps lived in `catalog-core`, and nine of their files called live rules: the history of a table, ancestry, staleness, the
search for forks. So a change to a guard changed what an upgrade from 0.2.0 did, and format 8 deleted several of those rules.

## The records

| Option | Why not |
|---|---|
| Copy the modules that the steps call | Their imports reach most of `state` and `lineage`, with every field of every record |
| Frozen types that keep unknown fields in a flattened map | Each nested type needs one, and one that lacks it drops fields in silence |
| **Types that only read, and edits of the JSON in place** | Chosen. A field that no step names cannot be lost |

Only records that a step makes whole have a type that writes. A listing's files have every field in its order, because a page is
named by the hash of its JSON.

The steps do less in three places:

- `provenance` works out no roles, which format 8 has dropped.
- `bare-hex` is gone, with the reading that it asked for.
- `heirs` compares marks, and no longer digests. That differs only for a source that was made again from its own reader, with
  equal rows under another mark.

The existing tests of each step passed on the frozen code, but for nine that needed roles or `bare-hex`. The records that the old
and new steps write were not compared byte by byte.

Format 8 adds two steps: `decimals` declares the columns that imports had found to be decimal, and `likenesses` deletes a cache.

## One wait

Imports from before format 6 are counted by workers, after the takeover. Two guards each collected the uncounted imports that they
met, waited, and judged again, and a listing waited only in some cases.

| Option | Why not |
|---|---|
| Serve nothing until all are counted | A query, a `drop` or a cluster without workers would wait for hours of reading |
| Every run waits for every import | One large old import would hold up tables that never read it |
| **A request waits for the imports behind its tables** | Chosen. It follows the inputs of every recorded run, and only while something is uncounted |

A commit of a run that was open at the upgrade is no such request, and still waits by itself.

## Staying in format 1

The spare copies were made after the takeover, which raises the format. If the store refused one, there was no way back, and the
catalog served so that `drop` and `gc` could make room. Now it reads the state without taking it, makes the spares, and halts if the
store takes none. A scheduler waits for that catalog, or it would raise its own state. In a full bucket the partial spares are deleted.

Nothing records which key signed an address, so a replaced key cannot be told. Only time ends the wait.

## The kills of an upgrade

With 50 ms on each request, one kill costs 9.1 to 9.6 s: 1.2 s until the catalog stands by, 2.1 s for the lease, 4.6 s to open and
claim the state, and the rest for the write. To skip the lease's polls when its holder had our own address would save at most 1.5 s, and
would let two live nodes with one address depose each other. The opening was not looked into. So the takeover is as it was, and the
same kills are spread over three tests in place of two.

## A union without a record of its arms

The new folders showed a loss. A union of two chains that 0.5.0 or an earlier release made has no `bases`, and that was read as one
arm. So when one chain's reorg shortened it to block 700, a refresh exited 0 and deleted the other's rows from there on: 130 of 200.
Now any import of such a run may be an arm, as behind Python. A migration could not do better, since it has no plan to read. The
table grows only with its shortest source until its function is run again.

## Tests

`known_issue_an_upload_in_a_full_bucket_has_a_spare` became `the_state_stays_in_format_1_until_every_spare_is_made_or_the_addresses_have_expired`.
`upgrades/midway.rs` upgrades a folder of each release that has a union, a doubt and a stopped fix.
