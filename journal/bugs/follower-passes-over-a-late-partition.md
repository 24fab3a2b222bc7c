# A follower passed over a late shard or partition

**Found by:** An independent test of the follower's changes, beside 0.8.0.

**How it showed:** A sparse file without a range in its name ended over 1,000 blocks back. The follower named it and went on without its rows, where 0.8.0 imported it. No release had this.

**Cause:** Any such file that shared no hash with the source was taken for a possible orphan, whose reorg was forgotten.

**Fix:** It is imported if it was written after an imported file that ends 1,000 blocks later, since no reorg could reach its blocks by then.

**Test:** `a_file_far_back_is_imported_if_the_chain_was_far_ahead_when_it_was_written`.

**Cost:** A late copy of such an orphan is imported too, as in 0.8.0, if the source never had it and it shares no block with the new fork.
