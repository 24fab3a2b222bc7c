# A node that took back its note hid the loss of commits

**Found by:** An independent test of the fixes to restores. No release had the bug.

**How it showed:** Both buckets went back, and the former standbys finished a run there before they halted. On the latest
buckets nothing halted, and the table that `wait` had reported as done was empty.

**Cause:** To spare [a needless halt](latest-contents-still-halt.md), a halting node took back the note of its term unless it had
been asked for a change. Only HTTP methods that are not safe counted as asking, but commits come over a link.

**Fix:** That change was undone. No node takes back a note.

**Test:** `notes::a_change_that_was_acknowledged_on_older_buckets_halts_the_latest_ones`.

**Cost:** The needless halt is back.
