# A second selection emptied a stage

- **Found by:** An independent test of projects.
- **How it showed:** An apply with another `--select` or `--namespace` silently dropped what the first had staged, and the publish went without it.
- **Cause:** A stage became just what its last apply had selected.
- **Fix:** Such an apply is refused, and names those tables. The stage records its `--namespace`.
- **Test:** `apply::ownership::another_selection_drops_nothing_but_a_model_may_leave_the_project` and `another_namespace_drops_nothing`.
- **Cost:** Each namespace needs a stage of its own.
