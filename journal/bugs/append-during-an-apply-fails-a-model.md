# An append during an apply failed a model

- **Found by:** An independent test of projects.
- **How it showed:** A model that read an import, and another model whole, was refused for ending later than that one.
- **Cause:** Its inputs were fresh on the pinned imports, and it was checked against the latest.
- **Fix:** After a refusal it is tried on the pinned ones, and once more if the apply pins again.
- **Test:** `apply::ends::an_append_fails_no_model_that_reads_the_import_and_a_table_whole`.
- **Cost:** A second check of a refused model.
