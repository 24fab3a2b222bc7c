# A total counted two forks of one table

**Found by:** An independent test of reorgs.

**How it showed:** After `import --from-block`, a `run` remade one bundle and left the orphaned one behind it. A total of that table
counted both, and exited 0.

**Cause:** Hashes were compared only between two inputs, in blocks that both have. One table's bundles share no block.

**Fix:** A table that is read whole is refused if one bundle was read before a retraction and another after it, or if a bundle differs
from the version of the import that a later bundle was read from. The first needs no hashes, and the second also covers `--replace`,
`restore` and a second import. A bundle that is not stale counts as made from the present fork, since a refresh would not remake it.
Between two tables, such a bundle had been a gap that no refresh closed.
Refusing every table with orphaned rows was simpler, but a total of one old fork is only stale.

**Test:** The last three tests of `rebundle/tests/cluster/imports/chains/whole.rs`. The first was an expected failure.

**Cost:** A submit reads a census for each bundle that was ever retracted. After a `--replace`, the second rule knows the old fork only
while that version of the import is retained.
