# A moved folder lost commits

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A running folder was moved and a new cluster started under its name. The first store wrote over the
  second's files.
- **Cause:** The store locked its folder once, and then used its path.
- **Fix:** The store reaches every file through a handle on its folder, and `up` stops once its folder has moved.
- **Test:** `up::a_store_follows_its_folder`, and
  `a_cluster_whose_folder_is_moved_stops_and_writes_nothing_under_the_old_name`. It fails with the fix switched off. The
  strace test now resolves that handle's path.
- **Cost:** The store needs `/proc`.
