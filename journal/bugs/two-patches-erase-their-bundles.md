# Two patches erased their bundle

Found by an independent test of imports. A run over two small patch files erased the other rows of their bundle.

**Cause.** The patches passed for bursts of a rare event, so the blocks around them were unsure, and runs took those for
empty.

**Fix.** Unsure blocks never replace rows, at submit, at commit or in a publish ([import](../import.md)).

**Test.** `patches_holes_and_dates_erase_nothing` and
`a_run_that_was_checked_before_the_target_had_rows_does_not_erase_them`. The first fails on 0.2.0.

**Cost.** A first rerun from another sparse source, with no ranges in its names, can be refused until `import --blocks`
vouches for it. Each commit over rows reads its run's list of unsure blocks.
