# Replacing a bundle

A run replaces whole bundles, so a short export can erase good rows or lower a total. This replaces the guard of
[censuses](censuses.md), [column roles](column-roles.md), [surviving values](surviving-values.md) and
[comparing exports](comparing-exports.md), and the part of [forks and chains](forks-and-chains.md) that asked whose rows a function returns.

## The problem

The old guard inferred which import fed which column, which new import stood for which old one, and whether two exports had the same values.
It had 16 files, and four more for chains. Each repair added a case, and 0.7.0 still listed four ways in which it lost rows, beside a dozen
refusals of sound work. The pairs in `twins.rs` show why it could not end: a sound history and a harmful one send the same bytes and commands.

## The rule

`guards/erasure/rule.rs` states it. New rows are free in three cases that the records prove. Otherwise the bundle keeps every old row.
It was chosen on a model of 20,000 histories of one bundle, before any code:

| Rule | Losses | With 30% of flawed exports falsely declared |
|---|--:|--:|
| None | 3,725 | 3,725 |
| The new input is declared, or contains the old | 890 | 1,663 |
| Any edit on the same imports is free | 981 | 1,108 |
| Any change of a function's sources needs an option on the run | 24 | 200 |
| This rule | 24 | 301 |

The fourth would ask for an option at every ordinary fix, which people learn to pass by habit.

## Choices in building it

**Old imports are found from the sources, not stored.** A table is not made again when its source moves to an equal export, so its record names
an import that the source has left. `Made::sources_now` reads the sources as they are, at the versions that the run has pinned. With their present
versions, a refresh of a source would change the verdict in the middle of a run. The first two cases also hold for the recorded imports, since an
update builds on rows that have just those behind them.

**A commit reads no more than one bundle's censuses.** Whatever needs all bundles is found at the open and kept as a `Survey`: where a derived
source lags behind its import, and whether an import that is read whole is vouched for. Declarations are not in it, so each commit sees the present ones.
A refresh that repeats its recipe takes no survey. Stamps now count names as a proof, so a fix on cryo's files reads no census. Older stamps do
not, and cost one census for each import and commit.

**The end of an import is no doubt.** A census has one set for the blocks that an import lacks and those that it is unsure of. Taken literally, the
last bundle of cryo's files would never be complete. It is, if all its sure blocks are named, and the run is unsure of none of the others.

**Chains are judged at the submit.** Telling two chains apart may read any number of hashes, so the clearance carries the bundles in which one comes
or goes. A commit that meets an import which the submit did not see compares. A chain is left out only if some import is known to be of another.
Otherwise a table could not drop its join to the only import that has hashes.

**An update that reads only some of its table's chains counts as a change of chains.** By the three cases alone it is a free edit, and an upsert by block and
index from Base took all of Ethereum's rows from their union, with exit 0. It must now keep every row, or have `--allow-other-chain` once. That holds in
place and one table away. The old guard read the key for names of chains and hashes, which was a guess that permitted.

**A retraction excuses a block only if it has reached every arm.** With "except in retracted blocks" as it stood, a reorg of one arm let the other move to an
export that was short there, and an older test lost rows. Such a move now needs `--replaces`, or a refresh before it.

**`--replaces` goes one way.** As an equivalence it would free the way back to the flawed export.

**A commit compares an edit that a submit would refuse.** It meets one only after a `restore` of a declaration, or in a run from before the upgrade.
Equal rows are a proof, and the failure has the same hint.

**A diff is not judged,** but for chains. It is how a user sees what a declaration would let through.

**`--allow-missing-shards` and `--replace` no longer vouch.** The first says that rows are missing.

## Wrong guesses

The oracle's first 300 histories showed two:

- *A source that the bundle was made from cannot have fewer rows, since its own run was judged.* An import gave rows up, the source followed, and a
  `restore` gave them back (seed 100000250). Such a source is now refused if it has changed, and has fewer than any state that the bundle had, in blocks that the import has again. "Fewer than every state" still lost that seed's rows.
- *A replaced import counts as its replacement behind any table.* Equal counts made it complete, though it may have been replaced for its values
  (seeds 100000259 and 100000295). It now does only if the table no longer reads it.

A third showed in a test of the core. "An import that is still read keeps its chain", meant for a union's shortened arm, let a table of two chains in
different bundles pass to the comparison. That now holds only where the import itself has lost the bundle.

## Counts speak only along a line

A later 30,000 histories showed a third: *a stale table with its import's counts has its rows.* Rule 2 proves that from one version to the next, and
`--replace`, `restore` and `--from-block` are its exceptions. Four commands were enough: import placeholders, copy them, `--replace` them, and move a sound table to the copy.

| Option | Verdict |
|---|---|
| Any stale bundle of a changed import is outdated | Every fix would wait for a refresh after each append, since that changes the last bundle |
| Each census names its parent | Exact, but a bundle may have a thousand, and a commit would walk them |
| Count an import's replacements and restores | One `--replace` of old blocks would refuse a fix after the next append |
| **Each census names the first of its line, and a restore lists those that it undid** | Chosen, and the only one built |

`lineage/counted.rs` compares counts within a line. Otherwise every block with rows may be lacking. Censuses of earlier formats are each a line of their own.
Other values after a reorg only make a source outdated: the guard of forks already refuses them in a newer fork's place, and has its own override.

Two more rules became stricter:

- **An edit answers for every state that the bundle had.** A source that has not changed was taken to have given the least of them. But an edit can turn a union of a stale copy and its import into their join.
- **A declaration that comes after a run's open frees only the bundles whose files are still the import's.** Checking every run against the present files was rejected: a reorg in the middle of a long fix would fail its last bundle.

## What it costs

- A move to another export that changes any value needs `--replaces`. So does every total that grows by it.
- On complete imports an edit is free, whatever it does. The old guard refused a flipped join of two chains, which now does what its SQL says.
- An import that was purged undeclared can no longer be declared. A fix of a table with that and another import behind it needs a `publish --allow-shrink`.

## Tests

Those that pinned a guess went: which sign a refusal names, what counts as a placeholder, a stamp or a correction, which totals a new arm may change, and which
flips of two chains show. So did those in which one import is given fewer rows by `--replace`: the import now answers for that, and its tables follow.
The cases in which rows must survive are now tables in `core/erasure/{losses,sources,declarations}.rs`, `cluster/imports/incomplete/{moves,updates,fixes}.rs`
and `cluster/imports/chains/updates.rs`. Where the old guard let a move or an edit pass unasked, the test asserts the refusal, types its commands and checks the rows.
`any_cut` also takes a failed comparison for sparing its target, where it took only a gap.
