# A second folder emptied a stage

- **Found by:** Reading the code, during the fix for a second selection.
- **How it showed:** An apply of another folder silently dropped what the first had staged, and the publish went without it.
- **Cause:** The first folder's models looked as if they had left the project.
- **Fix:** A stage records its project's models. An apply that lacks more than half of them may drop no staged table. A path could not tell projects apart, since it differs between checkouts. Two folders that share half of the first's models still count as one project.
- **Test:** `apply::ownership::another_folder_drops_nothing_but_another_checkout_may`.
- **Cost:** The record has a name for each model. To rename most of a project's models, with a staged one among them, takes `drop --stage` first.
