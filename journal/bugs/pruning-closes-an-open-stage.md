# A pruning stopped every apply to a stage that was open

**Found by:** An independent test of the guards of pruning, before their release.

**How it showed:** After `declare --keep-from`, `apply --stage` refused a model that the stage had built in full and would have kept. So no other model of that stage could change.
And for a model with other columns, `apply` pointed to `--stage`, and `apply --stage` back to a plain `apply`.

**Cause:** The check for frozen bundles came before the one that keeps a staged table, and its hint knew only of changes that fit in place.

**Fix:** Only a table that must be built is refused. The hint says how to publish a copy with other columns.

**Tests:** `a_stage_from_before_the_pruning_is_applied_again_while_it_keeps_its_frozen_table` and `the_hints_lead_a_model_with_frozen_bundles_to_other_columns`.

**Cost:** None.
