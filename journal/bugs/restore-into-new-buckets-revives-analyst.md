# A restore into buckets with new names passes over the notes

**Found by:** An independent test of restores and upgrades.

**How it showed:** Both buckets were restored, one under a new name. The nodes served the older tables with no halt, and a
revoked analyst was back.

**Cause:** `Notes::open` names the folder after the buckets, so that a trial has a history of its own.

**Fix:** None yet. Names cannot tell a restore from a trial. Keep one folder for a cluster, and have a trial give its copy a
new identity. That would also mend [the opposite fault](tried-backup-halts-the-original.md).

**Test:** `known_issue_a_restore_into_a_bucket_with_a_new_name_halts_the_node`, expected to fail.

**Cost:** None.
