# Pieces used up their bundle's tries

**Found by:** Reading the rules for failures, while hot bundles were being cut into pieces.

**How it showed:** In virtual time, a passing fault that met three pieces of one bundle at once failed the bundle, though none had been tried again.

**Cause:** Each failed task counted as one of the job's three tries.

**Fix:** A failure counts only if its task began after the last one that did.

**Test:** `pieces_that_fail_together_use_one_try_and_are_tried_again_as_they_were`.

**Cost:** A function that always fails is tried up to three times on each piece.
