# A second upgrade could take no census of tokens

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** A cluster went back to 0.2.0, and was upgraded again after as many changes of tokens. A later restore
revived a revoked analyst.

**Cause:** After going back, 0.2.0 uses the same serials for other changes. `old_place.rs` knew a census by its serial alone,
and held a backup only to censuses with a higher one.

**Fix:** A census is known by its tokens too. Each token is held to every census that would have had it: by the serial at
which the analyst was added, or else by the backup's.

**Test:** `old_backups::what_format_2_revoked_before_any_upgrade_stays_revoked_whatever_the_serials`.

**Cost:** If a cluster went back to 0.2.0 and later returns to a backup of the history that it had left, a token that only
that history had may end though nobody revoked it. Add the analyst again, or use `token new`.
