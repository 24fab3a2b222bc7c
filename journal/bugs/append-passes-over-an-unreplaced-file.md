# An append passed over a file that nothing had replaced

**Found by:** An independent test of imports and reorgs.

**How it showed:** A reorg's folder lacked its first file, or a cut file's later blocks were retracted. Appending that file exited 0, and added no rows.

**Cause:** Any new file that ended beyond an old one's start was taken to replace it. And nothing linked a cut file to its copy.

**Fix:** Only a file of the same blocks, by its rows or name, replaces another. A retraction records each cut file's copy, and an append judges that.

**Tests:** `later_files_of_a_reorg_do_not_show_an_earlier_one_to_be_an_orphan`, `an_append_does_not_pass_over_a_cut_file_whose_later_rows_were_retracted`.
