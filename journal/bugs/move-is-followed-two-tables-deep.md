# A move to another export was followed only two tables deep

**Found by:** An independent test of refresh.

**How it showed:** After a move to an equal export, a reorg shortened the chain past a bundle's edge. The third table below was blocked, and
kept its orphans.

**Cause:** The tables between name the new export only in the bundles that they have made since. It counted as the old one's heir only
if no bundle named that.

**Fix:** Heirs are found bundle by bundle. Where no table between has the bundle, the imports that those now follow will do.
A first version took any equal import, and an independent review lost a bundle by one that nothing read.

**Test:** `tables_far_below_a_move_follow_a_reorg_that_shortens_them`.

**Open:** An import that gave only a patch counts as an heir too: `known_issue_the_reorg_of_a_patchs_source_excuses_no_short_table`. To take
only those that a table follows in its last bundle was not enough, since each import that is read counts as well.
