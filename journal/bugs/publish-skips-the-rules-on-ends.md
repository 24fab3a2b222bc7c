# A publish skipped the rules on where a table ends

**Found by:** An independent test of the rules, which sent each fix as a run, a publish and a stage.

**How it showed:** While a source lagged, `run` refused to rewrite a table of latest rows. A new table with the same function was published over it with exit 0, and 6 of 11 keys went.
In a union of chains, a publish also cut one arm short, and took a total of a stale copy of one arm.

**Cause:** A first run has no old rows, so nothing held the new table to rule 3. A publish then asked only rule 1, and compared the two tables' blocks, which are those of the longest chain.
The survey of a total took any other import's bundles for a move to that import.

**Fix:** A publish asks for the overhang of each function behind the new table, and compares rows where there is one. It compares the blocks of each import in a union.
Only an import that a source has nowhere beside another can have taken that one's place.

**Tests:** `a_publish_loses_no_rows_while_a_source_lags` and `a_publish_shortens_no_arm_of_a_union_of_chains`.

**Left over:** A table without blocks had no gaps, which [is mended too](total-loses-ranges-of-blocks.md).
