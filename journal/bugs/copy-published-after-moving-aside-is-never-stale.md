# A copy was never stale if its original was moved aside

**Found by:** An independent test of the core.

**How it showed:** The original was kept with `publish t --as t_old`, or the copy was made through a staging table. Once
published, the copy lost its mark and never had one again.

**Cause:** A copy inherited the sources only of a direct input that had been replaced or dropped. Any other input with
its name was taken for the table itself.

**Fix:** It inherits from any earlier bearer of its name, through any tables between. An original that lives on is
followed by its ID.

**Test:** `a_copy_keeps_its_sources_past_an_original_that_was_moved_aside_or_a_table_between`.

**Cost:** A publish reads the bundles of every table upstream.
