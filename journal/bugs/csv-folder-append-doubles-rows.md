# An append of a folder added its earlier CSV files again

**Found by:** An independent test of the connectors.

**How it showed:** A column had only `NULL`, and the next day's file had a word in it. The first file's rows were then there
twice. With a decimal that gained a place, the append was refused, and so was that of a lost file. A file that had grown by a
column doubled its rows too.

**Cause:** A CSV was known by the bytes of its conversion, which depend on the lookup's present types. Rows were compared with the
new column.

**Fix:** The import records a digest of the CSV itself. A file under an earlier one's name is also compared by the earlier
columns.

**Test:** `an_append_knows_a_folders_earlier_csv_though_a_type_has_changed`,
`a_lost_csv_is_sent_again_after_one_with_more_places`, `a_file_that_has_gained_a_column_is_not_appended_to_its_own_rows`.

**Cost:** Format 7 gains `csv_digest`. Files of earlier releases have none, and are known by their conversion and their rows.
