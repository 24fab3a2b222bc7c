# A skipped gap kept a model's old rows

- **Found by:** An independent test of projects.
- **How it showed:** A model with `--skip-gaps` came to read a source with a hole. `apply` exited 0 with the old rows there, and reran the rest each day.
- **Cause:** A run that was done counted as having written all of its table.
- **Fix:** A model that would skip a bundle of its table is refused, and no older claim may be left after its run.
- **Test:** `apply::ends::a_model_that_would_skip_bundles_of_its_table_takes_a_stage`.
- **Cost:** That edit takes a stage.
