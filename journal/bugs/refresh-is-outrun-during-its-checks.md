# A refresh was outrun during its checks

- **Found by:** An independent test of refresh.
- **How it showed:** While another refresh changed its source during each check of a slow function, it never started a run. The test gave no verdict, since it waited for a second run.
- **Cause:** Each checked run was dropped as outdated, so no round ever counted.
- **Fix:** Such a run is accepted on the versions that it planned, unless another refresh has found its table fresh meanwhile. Plans wait for that moment, so none can miss it.
- **Test:** `a_refresh_ends_though_another_changes_its_source_during_each_check`, and `a_checked_run_is_dropped_once_a_later_refresh_has_found_its_table_fresh`.
