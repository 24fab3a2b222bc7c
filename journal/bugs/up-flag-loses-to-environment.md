# `up`'s flags lost to the environment

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `--slots 1` gave three slots under `REBUNDLE_WORKER__SLOTS=3`.
- **Cause:** Nodes got the flags in a file, which ranks below the environment that they inherit.
- **Fix:** They do not inherit a variable that a flag overrides.
- **Test:** `up::flags_override_the_environment_and_are_remembered_exactly`. It fails with the fix switched off.
- **Cost:** None.
