# A CSV that had been set aside was imported

**Found by:** An independent test of the connectors, before any release had it.

**How it showed:** `tokens.prev` or `draft.csv.disabled` was taken beside `tokens.csv`, and a join doubled its rows.

**Cause:** Any file with the same header, or with `.csv.` in its name, counted unless its ending was listed.

**Fix:** A CSV that does not end in `.csv` or `.tsv` is refused beside one that does, or beside Parquet, until `--only` decides.

**Test:** `a_csv_that_may_have_been_set_aside_is_not_taken_unasked`

**Cost:** The first bytes of a lookup's oddly named files are read once more.
