# A project could not drop a chain

**Found by:** An independent test of leads from reading the code.

**How it showed:** A model lost one arm of its union. `apply` and `publish --stage` both refused it, and offered `--allow-other-chain`, which neither takes.

**Cause:** Both passed on the hint of a plain run or publish.

**Fix:** Both now name the `run` of the model's file that has the option.

**Test:** `a_model_drops_a_chain_by_the_run_that_its_refusal_names`.

**Cost:** None. The hint leaves the header's options for the user to add.
