# A stage's tag hid a run's

- **Found by:** An independent test of clients and other engines.
- **How it showed:** A run that was named as the stage which had published its table got no tag, and readers got the earlier rows.
- **Cause:** Both kinds of tags share one map.
- **Fix:** Such a run is refused.
- **Test:** `apply::switches::no_run_has_the_name_of_its_tables_stage_tag`.
- **Cost:** None.
