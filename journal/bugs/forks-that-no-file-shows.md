# Forks that no file shows

**Found by:** Independent tests and reviews of reorgs.

In each case below, two histories of the chain give the same files, byte for byte, and the same commands. One is sound and the other
harmful, so no rule can treat both rightly. `crates/rebundle/tests/cluster/imports/retractions/twins.rs` exports the pairs whose
files come from two chains, compares the bytes, and plays the commands. The other two have one export, or none, and a `known_issue` test.

| Case | Sound history | Harmful history | What happens |
|---|---|---|---|
| An append without `parent_hash` | The new blocks follow the source's last | They follow a fork of it, or are another chain's | It passes, as every daily append must |
| Two sources without hashes or [a shared column](two-reorgs-look-like-one.md) take `--from-block` | Both were extracted on one fork | A reorg came between the two extractions | It passes, as every reorg must |
| One of them comes first, with unchanged rows | Those are the same on both forks | It was extracted just before the reorg | A join waits |
| `--from-block` without files, a second time | A second reorg at that block | The first one's job is repeated | It needs `--replace` |
| A block is empty after `--replace` | The fork began there | It began a block later, and the export has a hole | It needs `--blocks` |
| An overlap changes only one text column | That is an extraction's label | That is the chain's state, after a reorg | A join waits |

`parent_hash`, `block_hash` and `--blocks` each add the missing fact. A hash does not show its parent: to compute it takes the block's
whole header, which has `parent_hash`.
