# A file that the store could not read was said to have changed

**Found by:** An independent review of this release's fixes.

**How it showed:** `query` said so after the store had failed on one file for 100 s. An append that sent the file again exited 2 or 4.

**Cause:** The reader had no error of its own for a denial, and the upload took any failure to read the stored copy for its own.

**Fix:** The error names the store. The upload sends such a file again, under another key.

**Test:** The two `..._that_the_store_cannot_read...`.
