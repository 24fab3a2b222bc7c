# A publish never passed beside a follower

- **Found by:** An independent test of crowds.
- **How it showed:** A table whose files take longer to read than the time between two refreshes could not be published. Each try read them all, and was then refused.
- **Cause:** Each run of a refresh raised the revision that the publish had read at its start.
- **Fix:** The catalog records which of a name's revisions only refreshes have raised, and a publish passes over those. If a refresh has come between, the catalog's plans hold the old table, and the new one once it has caught up. The publish then reads only the newer files, and repeats its guards. A name without that record counts as changed by a user, which is safe for every older state.
- **Also:** A publish held up to half of the budget for large answers while workers read its files. It now takes room for 8,192 bundles at a time.
- **Test:** `refresh::publishing`.
- **Cost:** One more small record at each end of a refresh's run. If only the old table is refreshed, its refreshes wait 30 s before the publish is refused.
