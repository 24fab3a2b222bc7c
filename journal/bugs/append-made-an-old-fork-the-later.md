# An append made an orphaned import the later fork

Found by an independent test of the documented limits. A reorg was mended under a second name, the first import's daily
append went on, and a run from it put the orphans back.

**Cause.** Two imports were ordered by when their bundles' hashes were recorded, which any append renews.

**Fix.** No hash says that it is canonical, so two imports have no order. A run or a publish needs
`--allow-other-chain` either way, unless the old import has itself left that fork. A refresh follows its sources.

**Test.** `two_imports_have_no_order_but_a_refresh_follows_its_source`.

**Cost.** Moving a table to a new import of the right fork needs the option once.
