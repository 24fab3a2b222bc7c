# A follower appended past a sound file

**Found by:** An independent test of earlier leads.

**How it showed:** After a retraction with a margin, it passed over the margin's files and appended the later ones.

**Cause:** Every retracted hash counted as an orphan.

**Fix:** One does only once the source has another fork there. Until then the follower waits, or brings the file back if a later one has both its fork's hashes and the new one's.

**Test:** `sound_files_that_a_retraction_took_along_come_back_with_the_new_fork`.

**Cost:** The catalog tells a follower where each reorg began.
