# A command of an earlier release exited 2 while its run went on

**Found by:** An independent test of the operator's tools.

**How it showed:** An old `run` followed its run through the upgrade. It said that nothing had changed, and the run committed.

**Cause:** The new node refused the command's probe with a 409, which such a command reports as exit 2.

**Fix:** The refusal is a 503, which it reports as an unknown outcome.

**Test:** `only_its_own_release_gets_a_link_or_finds_a_node`.
