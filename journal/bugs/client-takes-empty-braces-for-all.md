# The Python client took `{}` for all

- **Found by:** An independent test of the fix for [empty lists](client-takes-an-empty-list-for-all.md), before its release.
- **How it showed:** `blocks={}` gave no flag, and so meant the whole table. A `timedelta` in `param` became `3600000ms` in place of `1:00:00`.
- **Cause:** That fix checked only sequences for emptiness, and spelled a parameter's value as it spells a flag's.
- **Fix:** It checks whatever gives no value. A parameter's value is plain text.
- **Test:** `python::client::a_project_is_applied_and_its_failure_names_the_models`, and the refusals of `blocks` in the same file.
- **Cost:** None.
