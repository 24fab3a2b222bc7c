# A reorg by `--replace` or `restore` left no record

Found by an independent test of the documented limits. Once the old version had expired, a total counted a payment on
both forks of a half-remade table. A fault load also had a table's own source refused as another chain's.

**Cause.** Only `--from-block` recorded a retraction. Other forks were inferred from retained versions.

**Fix.** Every import compares its new hashes with the old, and retracts each stretch that changed. An equal hash ends a
stretch. A `restore` retracts what was read of the fork that it undoes. Versions that differ only in retracted blocks are
of one chain. Forks from before 0.7.0 are still known only from retained versions.

**Tried.** Letting such a retraction lift the guards on replacing rows, as a declared one does. A hole in the new fork then
erased rows, as `a_block_may_have_no_rows_once_the_hashes_before_it_show_another_fork` showed.

**Tests.** `imports/retractions/undeclared.rs`.
