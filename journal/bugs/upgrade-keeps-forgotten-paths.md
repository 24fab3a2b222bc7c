# A stale copy from 0.6.0 was published over a fix

**Found by:** An independent test of upgrades and recovery.

**How it showed:** Under 0.6.0 a table was dropped and restored, and a stale copy was joined meanwhile. After the upgrade, its `publish` exited 0.

**Cause:** 0.6.0 [forgot paths](forgotten-paths-count-as-none.md) without a record of that.

**Fix:** A migration traces them again, oldest run first, past each table that may have lacked its name.

**Test:** `a_path_that_format_6_forgot_is_traced_again`.

**Cost:** The upgrade visits every run twice more. A first version missed copies that were made after the restore, which inherit the lack.
