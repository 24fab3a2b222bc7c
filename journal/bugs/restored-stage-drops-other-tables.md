# A restored stage dropped other tables for good

- **Found by:** An independent test of projects.
- **How it showed:** Tables that were made in a published stage's namespace were dropped by its next apply after a restore, and could not be restored.
- **Cause:** A stage retired all of its namespace.
- **Fix:** It owns only the names in its record, and an apply that would stage a taken name is refused.
- **Test:** `apply::ownership::tables_that_were_made_beside_a_published_stage_stay_their_users`.
- **Cost:** None.
