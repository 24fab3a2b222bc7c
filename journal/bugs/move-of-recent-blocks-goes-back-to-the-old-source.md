# A move of recent blocks went back to the old source

- **Found by:** An independent review of the fix for [patches](patch-takes-a-table-from-its-source.md).
- **How it showed:** A table's last blocks were run from a new provider while the old one was ahead. The next refresh made all later blocks from the old one, and exited 0.
- **Cause:** That fix cleared `is_at_tip`, which also tells that a run amid refreshed blocks may have reached the table's end.
- **Fix:** `stops_short` is recorded apart. It only keeps a run from taking later blocks, and the run still puts them in doubt.
- **Test:** `a_move_of_recent_blocks_leaves_no_later_ones_to_an_old_source_that_is_ahead`.
- **Cost:** A patch of refreshed blocks from a source that ends with it needs `--using`, as it did before that fix.
