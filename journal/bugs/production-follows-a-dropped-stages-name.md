# Production followed a dropped stage's name

- **Found by:** An independent test of projects.
- **How it showed:** After a stage was restored and dropped, a table that had read its model was refreshed from a draft with the staged name.
- **Cause:** A retired table was followed by whatever took its name.
- **Fix:** It has no successor. The upgrade records that of earlier ones.
- **Test:** `apply::ownership::production_does_not_follow_the_name_of_a_table_that_its_stage_has_dropped`, and `stages::the_upgrade_leaves_no_successor_to_a_table_that_a_stage_has_retired`.
- **Cost:** None.
