# `REBUNDLE_ALLOW_SHARED_STATE` was ignored

- **Found by:** An independent test of the operator's tools.
- **How it showed:** Set to false over a file that said true, it changed nothing.
- **Cause:** A list of the keys that the environment may set had left it out.
- **Fix:** The keys come from the settings' type.
- **Test:** `settings::the_environment_overrides_the_file`. It fails with the fix switched off.
- **Cost:** None.
