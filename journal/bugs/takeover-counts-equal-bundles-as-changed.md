# After a takeover, equal bundles counted as changed

- **Found by:** An independent test of the cluster under faults.
- **How it showed:** A rerun that changed no row replaced its files, and counted none as `unchanged`.
- **Cause:** A recovered or resumed run took results before it had its table's digests.
- **Fix:** It waits for their first page, as a new run does.
- **Test:** `a_recovered_run_waits_for_its_tables_digests`
