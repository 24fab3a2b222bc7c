# Mapped files escaped the scratch limit

**Found by:** An independent test of Python functions.

**How it showed:** A function mapped files and deleted them, and held six times its limit.

**Cause:** The watchdog counted only files with a name or a descriptor.

**Fix:** Such a file cannot be measured, so its process is charged with all that it has written. The sandbox also
refuses folders that cannot be listed, and threads with descriptors of their own.

**Test:** `hiding_scratch_files_in_mappings`.

**Cost:** A function that keeps such a mapping is charged for files that it has since deleted.
