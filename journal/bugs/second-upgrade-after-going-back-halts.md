# A second upgrade halted with the wrong advice

- **Found by:** An independent test of the operator's tools.
- **How it showed:** An upgrade was undone as documented, and made again later. The nodes halted, and advised bringing
  back the abandoned state.
- **Cause:** The data bucket remembers the first upgrade. The halt is right: going back is a restore, and it cannot be
  told from one made by mistake. But neither the hint nor the manual said so.
- **Fix:** Both now say to accept the older state.
- **Test:** `anchors::a_state_that_was_never_upgraded_is_told_that_it_may_have_gone_back_on_purpose`. It was not run without the fix. The first script still reports the halt.
- **Cost:** The second upgrade needs `accept_older_state`.
