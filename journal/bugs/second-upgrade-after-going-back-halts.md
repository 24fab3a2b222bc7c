# A second upgrade halted

- **Found by:** An independent test of the operator's tools.
- **How it showed:** An upgrade was undone as documented, and made again later. The nodes halted, and advised bringing
  back the abandoned state.
- **Cause:** The data bucket remembers the first upgrade, and going back looked like a restore made by mistake.
- **Fix:** The halt now says that a state which was gone back to on purpose is to be accepted. For a time, one that the
  older release had written to counted as accepted, but that [lost commits](tried-old-backup-takes-the-data-bucket.md).
- **Test:** `anchors::a_state_that_was_never_upgraded_is_told_that_it_may_have_gone_back_on_purpose`.
- **Cost:** That upgrade needs `accept_older_state`, as every restore does.
