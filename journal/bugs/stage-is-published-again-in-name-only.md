# A stage was published again in name only

- **Found by:** An independent test of the operator's tools.
- **How it showed:** After `restore TABLE` had undone a stage's publish, `publish --stage` exited 0, and production kept the old table.
- **Cause:** A switch to the state that its stage had was always taken for a repeat.
- **Fix:** A repeat is refused if one of the stage's tables has got another name. The hint publishes that table. One that a later command has replaced or dropped keeps its name, so that repeat still exits 0.
- **Test:** `apply::switches::a_publish_that_was_undone_by_name_is_not_reported_again`.
- **Cost:** A repeat reads each table's record.
