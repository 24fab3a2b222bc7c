# A follower judged a late file by its time

**Found by:** An independent test of the follower's changes, and then a review of its first fix.

**How it showed:** A sparse file without a range in its name ended over 1,000 blocks back, and shared no hash with the source. If it was a late partition, the follower went on without its rows. The first fix imported it if it was newer than the source's last files, and so took a late copy of an orphan.

**Cause:** Nothing but its time told the two apart.

**Fix:** The follower names the file, and imports nothing until it is moved away or appended by hand.

**Tests:** `a_follower_waits_at_a_file_far_back_that_shares_no_hash_whenever_it_was_written`, which replaces the test that pinned the guess.

**Cost:** A sound file of that kind needs one command, where 0.8.0 imported it. A partition whose names give ranges needs none.
