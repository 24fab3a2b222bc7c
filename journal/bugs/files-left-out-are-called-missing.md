# Files that are left out are called missing

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** Sound raw logs were refused where `--only` left out a shard's folder or a name that an earlier import had,
or where folders differ only in digits.

**Cause:** Only folders with an imported file are listed, kept files are known by their bare names, and digits are dropped
from paths to find one export's folders.

**Fix:** Folders are one export only if their numbers count from 0 or 1, or their names call them shards. Then the folders beside
them are listed too. A kept file is known by its name and size, and where names repeat by its folder's name as well.

**Test:** `what_is_left_out_or_is_no_shard_is_not_missing`. It fails without the fix.

**Cost:** A listing of each such folder that gives no new file.
