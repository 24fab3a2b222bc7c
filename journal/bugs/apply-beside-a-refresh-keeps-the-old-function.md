# An apply beside a refresh kept the old function

- **Found by:** An independent test of projects.
- **How it showed:** An append and a refresh came while a changed model ran. `apply` exited 0 with the old rows in the last bundle.
- **Cause:** The run ceded that bundle, and the apply took its count of superseded jobs for a later user's run.
- **Fix:** The table's claims decide, and it stays in the apply's plans.
- **Test:** `apply::ends::a_bundle_that_a_refresh_has_made_beside_a_models_run_gets_the_model_too`.
- **Cost:** One more read of the catalog for each batch of models. An apply waits for a later run on its table.
