# A second folder emptied a stage

- **Found by:** Reading the code, during the fix for a second selection.
- **How it showed:** An apply of another folder silently dropped what the first had staged, and the publish went without it.
- **Cause:** The first folder's models looked as if they had left the project.
- **Fix:** A stage records its project's models and its origin: dbt's name for it, or its repository's name and its path there, or else its full path. An apply from another origin, or one that lacks more than half of those models, may drop no staged table.
  The models alone were tried first, and took two folders that share half of them for one project. A path alone differs between checkouts, and a shallow clone has no first commit to go by.
- **Tests:** `apply::ownership::another_folder_drops_nothing_but_another_checkout_may` and `a_folder_with_most_of_anothers_models_drops_none_of_its_staged_tables`.
- **Cost:** To rename most of a project's models, or to remove a staged one in a copy that is no checkout, takes `drop --stage` first. An apply to a stage calls `git` twice, if it is there.
