# A running balance with `now()` could not be repaired across days

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Two files were lost, of bundles from before and after a refresh. The printed repair mended one, and blamed the sources for the other.
- **Cause:** A spared bundle keeps the time of the run that staged its files. The repair of a function with stages had one time for all.
- **Fix:** The task for such a bundle has its own time. A stamp is an output of the outermost query, so the earlier stages still run once.
- **Test:** `one_repair_gives_each_bundle_of_a_running_balance_its_own_stamp`.
- **Cost:** A slot plans the last stage again when the time changes.
