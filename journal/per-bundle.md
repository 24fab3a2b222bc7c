# SQL that reaches across bundles

A function sees one bundle. The manual said so, but a join to a table of pools still ended `done` with
6,199 rows of 407,036. The code is `crates/engine/src/sql/cross_bundle`.

## Options

| Option | Judgement |
|---|---|
| Warn | The rows are still wrong |
| Refuse all that cannot be split | Refuses joins and groups by transaction hash, and a plain `ORDER BY`, which are right |
| Compare a sample with a query over two bundles | Misses a match that lies far away, which is the usual case |
| Prove it from the plan, with hashes as keys | Chosen |

The proof runs on the optimised plan, where `DISTINCT`, set operations and correlated subqueries are
groups and joins. It is apart from the proof for splitting, which needs the block itself and minds
order. A mistake there loses rows, so it was left narrow.

`LIMIT` is refused too: a top ten would be ten rows for each bundle.

## Hashes

They are known by name, from a short list. A rule such as "ends in `_hash`" would take `parent_hash`,
whose join misses one row in each bundle.

We first took a hash for as good as a block. But reward traces have no transaction, and all null hashes
are one group in a query. Every imported column is nullable, so refusing at submit would refuse every
group by hash. Instead a check sits below the group, and a null fails the bundle. A plain join needs
none, since null matches nothing.

The check is recorded in the run's lock. So a run that was accepted without it, by an older release or
with `--per-bundle`, goes on as it began.

## What is refused though it is right

A tie that holds only through a third table, as in `e.block = b.block AND c.block = b.block` with `e`
and `c` joined first; a filter that pins one block; a hash under another name. Adding the tie, or the
flag, accepts these.
