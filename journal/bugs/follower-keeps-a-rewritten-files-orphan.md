# A follower kept an orphan that a rewritten file lacked

**Found by:** An independent test of feeds.

**How it showed:** A reorg took a file's last log, the file was overwritten, and the log stayed.

**Cause:** A file that only lacked rows counted only beside an older one in the folder.

**Fix:** The source's own files are compared too, by their hashes or the recorded ones.

**Test:** `a_reorg_may_only_take_a_files_last_log_and_files_may_be_empty`.

**Cost:** None.
