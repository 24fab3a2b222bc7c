# A reader had Python run by an apply

- **Found by:** An independent test of access.
- **How it showed:** A token without `--write` got its Python model loaded on the scheduler.
- **Cause:** Rights were asked only of models that had passed their check.
- **Fix:** They are asked before a new or edited Python model is loaded. A dry run takes the right to write some table.
- **Test:** `apply::access::new_python_is_not_loaded_for_an_analyst_who_may_not_write_it`.
- **Cost:** A token that only reads cannot dry-run edited Python.
