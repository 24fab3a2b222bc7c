# A follower replaced rows by a short file

**Found by:** An independent review of the follower, before its release.

**How it showed:** A reorg's first file came after its later ones, and one of those was written again with fewer rows under the same hashes. The follower took it, and the source lost those rows.

**Cause:** The follower passed `--replace` by itself, which turns off the import's check of rows. Counting rows first was not enough, since it cannot count those of a file that was overwritten in the store.

**Fix:** It never passes `--replace`. If the import refuses such a reorg, it [names the file and waits](../choosing-files.md#a-reorg-whose-later-files-came-first).

**Tests:** `a_late_reorg_takes_no_rows_of_a_later_file_that_is_written_again_with_fewer`, `a_late_reorg_takes_no_rows_of_an_overwritten_file_that_no_follower_has_read`, `a_follower_waits_at_a_late_reorg_that_only_takes_rows_and_its_hint_takes_that`.

**Cost:** A sound reorg of sparse files needs one command, if the new fork's later files came first. `known_issue_a_follower_waits_for_some_sound_exporters` has such a history.
