# A halted `up` could hide a later revocation by 0.2.0

**Found by:** An independent test of the fixes to restores.

**How it showed:** A token had been replaced since a backup of 0.2.0. `up` halted on that backup, and 0.2.0 then revoked an
analyst there, whom the next upgrade revived.

**Cause:** `up` wrote its new token to `tokens/` before the state was accepted or upgraded. From then on, later releases no
longer read `tokens.json`, which 0.2.0 went on changing.

**Fix:** `up` starts the catalogs first, and replaces a token only once one of them is active. For a state on which an
earlier `up` has halted, the catalog that upgrades it takes the tokens from `tokens.json` again.

**Test:** `revocation::up_starts_on_a_backup_from_before_its_tokens_were_replaced`, and
`old_backups::a_register_that_was_begun_before_the_upgrade_hides_no_change_by_format_2`.

**Cost:** A start that replaces a token takes about two seconds longer.
