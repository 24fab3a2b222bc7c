# Sound sources were refused as copies

**Found by:** An independent test of imports.

**How it showed:** Traces that were dealt to shards in turn, and a table of uncles, were refused. 0.2.0 imported both.

**Cause:** A transaction in several files was taken for a corrected copy unless single files repeated keys too. `hash` was taken for
the block's own in any table with `parent_hash`.

**Fix:** A key with three or more different rows, in only some of the files that span its block, shows a table with several rows for
each. A table with an uncle's index has no block hash.

Two files that each hold one different row for every transaction stay refused. They may be the two sides of each transfer, or a file
and its correction, and no row says which.

**Test:** `rows_that_were_dealt_in_turn_and_uncles_are_no_copies`.
