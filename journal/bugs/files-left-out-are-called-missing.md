# Files that are left out are called missing

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** Sound raw logs were refused where `--only` left out a shard's folder or a name that an earlier import had,
or where folders differ only in digits.

**Cause:** Only folders with an imported file are listed, kept files are known by their bare names, and digits are dropped
from paths to find one export's folders.

**Fix:** None yet. The rule that brought it stays, since it finds shards that are really missing.

**Test:** `known_issue_a_shards_folder_that_is_left_out_is_not_missing`, expected to fail.

**Cost:** None.
