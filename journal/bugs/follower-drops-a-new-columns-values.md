# A follower dropped a new column's values

**Found by:** An independent review of the follower.

**How it showed:** A file repeated the source's last 50 blocks with a further column. Those blocks kept nulls in it.

**Cause:** The append was refused for just that. The follower then tried `--from-block` at the source's end, which leaves earlier rows out. It did the same before a reorg's block.

**Fix:** A follower's `--from-block` is refused if it would leave out such values, so its next attempt begins at the file's first block.

**Tests:** `a_follower_takes_a_new_columns_values_in_the_blocks_that_a_file_repeats`.

**Cost:** None, but for the one file that brings a column.
