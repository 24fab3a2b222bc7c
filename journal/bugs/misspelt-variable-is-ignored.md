# A misspelt variable was ignored

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `REBUNDLE_CATALOG_RETENTION` left the retention as it was.
- **Cause:** Every variable without `__` was dropped, but for six.
- **Fix:** One that nearly spells a setting, or starts with a section's name, halts the node. Refusing all unknown ones
  was rejected, since scripts and Kubernetes set their own.
- **Test:** `settings::a_setting_that_cannot_work_halts_the_node`, and `spelling::tests`. It fails with the fix switched
  off.
- **Cost:** A script's own variable of such a name must be renamed.
