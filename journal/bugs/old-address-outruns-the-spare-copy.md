# An upload address of 0.1.0 could outrun the spare copy

**Found by:** An independent test of recorded bugs.

**How it showed:** Just after the upgrade, a revoked analyst overwrote a live file.

**Cause:** The spares were made while the catalog served.

**Fix:** It makes them first, and records that. Only if the store fails them does it serve, and try again in the background.

**Test:** `an_overwritten_upload_is_read_from_its_spare_and_put_back_in_the_end`, which no longer waits for the spare.

**Cost:** The first start after 0.1.0 waits for a copy of its last day's sources.
