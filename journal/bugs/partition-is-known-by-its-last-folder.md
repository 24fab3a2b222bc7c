# A partition was known only by its last folder

**Found by:** An independent test of lookups.

**How it showed:** An export lacked `year=2023/month=1` and gained `year=2024/month=1`. It was imported, and a month's prices
became nulls. Corrections in two levels of folders were refused, and so was one under a new random name.

**Cause:** An upload recorded only its last folder. And a partition had a successor only if no file of the export had stayed the
same.

**Fix:** An upload records its partitions too. A partition whose only file has a new UUID, and no fewer rows, is rewritten.

**Test:** The last two in `imports/shares.rs`.

**Cost:** Uploads of earlier releases are known by their last folder until their next import.

**Regression:** An independent test lost a source's rows to another file with a random name. That rule now holds only for
lookups: `a_drawn_name_lets_no_other_rows_pass_for_those_of_a_source`.
