# A restore into buckets with new names passed over the notes

**Found by:** An independent test of restores and upgrades.

**How it showed:** Both buckets were restored, one under a new name. The nodes served the older tables with no halt, and a
revoked analyst was back.

**Cause:** `Notes::open` names the folder after the buckets, so that a trial has a history of its own.

**Fix:** A bucket at another address is [held to all that the node knows](../restores.md#whose-notes-count).

**Test:** `a_restore_into_a_bucket_with_a_new_name_halts_and_revives_no_token`,
`a_restore_to_an_earlier_address_is_held_to_what_happened_at_a_later_one` and `the_notes_of_format_3_count_under_any_buckets_name`.

**Cost:** The trial of a backup that lacks something needs `accept_older_state` too, unless it has its own `notes_dir`.
