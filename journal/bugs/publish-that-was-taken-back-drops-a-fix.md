# A publish that was taken back let its copy replace a later fix

**Found by:** An independent test of tables' history.

**How it showed:** A copy was published, and `restore` took that back. A fix was published. Publishing the copy again took
the fix away.

**Cause:** A record that the first publish had left was read as proof that the copy had had the name.

**Fix:** That is read from the name's log of edits, from which a restore removes the publish.

**Test:** `a_publish_that_was_taken_back_has_settled_nothing`. It failed without the fix.

**Cost:** None.
