# An export that lacked a shard's folder was imported

**Found by:** An independent test of imports, as a lead.

**How it showed:** `shard=0/` to `shard=4/` lacked `shard=3/`, in a table that is not raw logs. The import exited 0.

**Cause:** Only the numbers in files' names were counted.

**Fix:** Numbered folders whose rows span the same blocks are judged as numbered files are. One with no file like the others' is
missing. Even sizes are evidence only if the names call them shards, or are bare numbers from 0, since `type=3/` may just have no rows.

**Test:** `a_shards_folder_is_missed_as_its_file_would_be`. It fails without the fix.

**Cost:** A listing of their parent.
