# A run on some blocks mixes two meanings of its SQL

**Found by:** A search for the same mistake as in [the repair of an older run](repair-of-an-older-run-has-a-new-meaning.md).

**How it showed:** An earlier release made a table with SQL whose meaning has changed. `rebundle run` with the same text, on some of its
blocks or on new ones, leaves the other blocks with the old meaning, and nothing is marked.

**Cause:** A run that names its blocks may give them any function, so the catalog does not compare it with the rows beside them.

**Fix:** None. The check that a redo gets could be applied to each earlier run with the same digest. But the SQL of releases before 0.3.0
counts as changed unless it has only listed forms, so that would refuse the daily extension of many sound tables. It needs an exact list of
what 0.3.0 changed first. The changelog says which tables to rerun.

**Test:** `known_issue_a_run_of_sql_with_a_new_meaning_on_some_blocks_is_refused_or_marked`.

**Cost:** None.
