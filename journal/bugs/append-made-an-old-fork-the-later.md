# An append made an orphaned import the later fork

**Found by:** An independent test of the documented limits.

**How it showed:** A reorg was mended under a second name, the first import's daily append went on, and a run from it put the
orphans back.

**Cause:** Two imports were ordered by when their bundles' hashes were recorded, which any append renews.

**Fix:** Two imports have no order. A run may exchange their forks only if recorded hashes show that the old import has left its
own, if the new one has taken its name, or if a table between has been moved already. A fork that the old import has retracted
never returns. A first try, dfb40b7a, exempted refreshes and all retracted blocks instead. That let orphans back, refused the
rerun of a copy, and was undone.

**Test:** `two_imports_have_no_order_but_a_table_follows_its_source` and
`a_later_import_of_a_retracted_fork_puts_no_orphans_back`. Three tests of the core demanded the order by time, and now demand the
refusal.

**Cost:** Moving a table to another import of the right fork needs `--allow-other-chain` once. The first move between two imports
reads all their hashes, as their first join does.
