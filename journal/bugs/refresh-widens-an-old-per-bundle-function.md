# A refresh ran 0.1.0's SQL over all blocks at once

**Found by:** An independent test of upgrades and recovery.

**How it showed:** A total by bundle became one total, which erased most rows.

**Cause:** Specs from before `--per-bundle` read as not having it, though every function then saw one bundle.

**Fix:** A spec that does not say counts as `per_bundle`.

**Test:** `a_function_of_format_1_goes_on_seeing_one_bundle`.

**Cost:** None.
