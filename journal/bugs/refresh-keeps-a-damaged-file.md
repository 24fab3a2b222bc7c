# A refresh kept a damaged file

**Found by:** An independent reading of the known issues.

**How it showed:** It exited 0, and the table could not be read.

**Cause:** A refresh looked only at the size and ETag of an unchanged bundle's files.

**Fix:** A worker reads them, as for any run.

**Test:** `a_refresh_keeps_no_damaged_file`.

**Cost:** A refresh reads the files of each stale bundle that it keeps, spared ones too.
