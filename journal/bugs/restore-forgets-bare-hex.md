# A restore after an upgrade forgot that a column is bare hex

- **Found by:** An independent test of upgrades.
- **How it showed:** After `restore logs`, a run read hex `12` as twelve.
- **Cause:** The restore took the columns that 0.6.0 had logged, and counted their kinds as known.
- **Fix:** The log records whether they were. If not, workers read the restored files, and the answer waits up to five seconds for that.
- **Test:** `a_restored_import_is_read_again_unless_its_kinds_were_logged`.
- **What is left:** As [after the upgrade](upgraded-copy-lacks-bare-hex.md), no run waits for the reading.
