# A test of upgrades counted a run that began after the upgrade

- **Found by:** the whole suite, on a busy machine.
- **How it showed:** `an_analyst_of_each_format_keeps_their_token_rights_and_history` listed 42 runs of format 6, where the stored folder has 41.
- **Cause:** That folder holds a refresh which the catalog's faults have stopped. The test ended the faults first, so the refresh could start its next run before the runs were listed.
- **Fix:** The test lists the runs while the faults still hold. Its counts are unchanged.
