# A second upgrade halted

- **Found by:** An independent test of the operator's tools.
- **How it showed:** An upgrade was undone as documented, and made again later. The nodes halted, and advised bringing
  back the abandoned state.
- **Cause:** The data bucket remembers the first upgrade, and going back looked like a restore made by mistake.
- **Fix:** It also records the version that was upgraded. A state that an older release has taken beyond that was chosen
  on purpose, and counts as accepted, unless the upgraded one still answers a knock.
- **Test:** `upgrades::an_upgrade_is_made_again_once_the_older_release_has_gone_on`, and
  `anchors::a_state_that_was_never_upgraded_is_told_that_it_may_have_gone_back_on_purpose`. Only the first reproduction
  shows the bug itself without the fix, and it now passes.
- **Cost:** That takeover waits 3 s. A state that has not passed that version still halts.
