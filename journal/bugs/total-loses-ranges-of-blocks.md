# A total lost whole ranges of blocks

**Found by:** An independent test of the rules, which sent each fix to a table with blocks and to a total of it.

**How it showed:** A total without a block column took a join to a source that began later, a declared replacement that ended earlier, and a source that was restored to an earlier end.
Runs, publishes and stages exited 0 with lower counts. The table with blocks got a gap each time.

**Cause:** Gaps are found from a bundle's blocks, and a total's one bundle has none. That left only the rule for replacing rows, which asks whether an import is complete in the blocks that it has,
and never which blocks those are.

**Fix:** A total's run records the blocks that each source had from each import. In each chain, the total is made from the blocks that all its sources have. The open, the commit and a publish
refuse rows that lack any of the old ones, unless they were retracted or pruned, or `--allow-shrink` is given.

| Option | Why not, or why |
|---|---|
| Compare each import's stamps, which were recorded already | A table that has moved names one export in early bundles and another in later ones. Stamps cannot tell that from a join of the two, so its total would stop refreshing |
| Compare the rows, as for an unproven move | Any edit of a total changes its rows, and a run's `--allow-shrink` does not lift a comparison |
| Count the blocks behind every total that is looked up | An old list of pools would hold the table to its end, and so hide any loss beyond. Those count only where a run reads nothing else, and then any of them gives a block |
| **Record each source's blocks** | Exact, and a few ranges for each import. Totals of earlier releases fall back on their stamps |

**Tests:** `erasure/totals.rs` in the catalog's core.

**Left as it is:** The rule does not ask the plan how a source is used, so a later source in a union or a `LEFT JOIN` needs `--allow-shrink` once. After that, the blocks before that source are not guarded.
