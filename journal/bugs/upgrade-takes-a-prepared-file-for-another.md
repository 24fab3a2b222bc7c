# After an upgrade, a file that imports unlisted packages was another function

- **Found by:** An independent review of upgrades.
- **How it showed:** On a prepared interpreter, an unchanged file that imports pandas was run again on some blocks. That blocked the refresh.
- **Cause:** The new run pins all that the file needs, and 0.6.0 pinned what it lists, so their locks differed.
- **Fix:** A run's digest also has the hash of its lock with only the listed packages, for comparison with runs of 0.6.0.
- **Test:** `a_run_that_pinned_only_its_listed_packages_is_compared_by_those`.
