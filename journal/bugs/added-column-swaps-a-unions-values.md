# An added column swapped two columns of a union

- **Found by:** An independent test of projects.
- **How it showed:** A model gained a column in the middle. After `apply` exited 0, a `SELECT * ... UNION ALL` below it had `fee` under `amount`.
- **Cause:** The table kept its order and put new columns last, and the apply compared names as sets.
- **Fix:** An apply gives a table its file's order, in the schema alone. That makes its readers stale, and an undo takes it back.
- **Test:** `apply::columns`.
- **Cost:** Every reader of a reordered table is computed again once.
