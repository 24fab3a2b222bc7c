# New names for all files hid a lost partition

**Found by:** An independent test of imports and reorgs.

**How it showed:** An export lacked one partition and had two new ones. As a lookup, or a source without a key, it was imported without `--replace`.

**Cause:** A file's rows were sought only if some other file kept its bytes or name.

**Fix:** Where every file has a new name, partitions are matched by their folders.

**Tests:** `new_names_for_all_files_hide_no_lost_partition`.

**Limit:** Without folders, such an export cannot be told from a corrected one.
