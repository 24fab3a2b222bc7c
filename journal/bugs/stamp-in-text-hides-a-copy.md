# A stamp in text or an integer hid a copy, and ticks were called copies

**Found by:** An independent review of this release's fixes.

**How it showed:** Files without a key that differed only in such a stamp were imported twice. Shards of price ticks that differed
only in their time were refused.

**Cause:** A stamp was any column of a time's type that a file's rows of one block share.

**Fix:** Text and numbers count if all their values read as times. A time that follows the blocks, in all files together, is data.

**Test:** `a_time_of_any_type_is_a_stamp_unless_it_follows_the_blocks`.

**Cost:** One more pass over each column of text or numbers, where files without a key overlap.

**Cannot be known:** Each pair is the same bytes and the same command.

| A copy that differs only in | is also |
|---|---|
| A job's number or ID, under a name that does not say so | One shard for each pool or account, with equal values |
| A time between its block and the next, from two live extractors | Two shards of ticks |
| A time that differs from row to row within a block | Equal orders with other deadlines |

**Tried first:** To compare each block's times with the next block that has rows. An independent review found that it doubled sparse tables and
daily files that share a block, and took gas prices for stamps. Files must now agree within the time of one block, and a number must move one way.
