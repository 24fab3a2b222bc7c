# An older import kept the blocks that it had claimed from a date

- **Found by:** An independent test of the operator's tools.
- **How it showed:** 0.2.0 had taken dates in names for blocks. After the upgrade a run erased a month that was missing,
  and importing the same files again was refused.
- **Cause:** The survey doubted only blocks inside files, and an import counted unsure bundles that became gaps as lost.
- **Fix:** Every block that neither rows nor today's reading of a name vouch for is unsure. An import that keeps every
  file may give those up.
- **Test:** `blocks_that_an_earlier_release_claimed_from_a_name_are_unsure_and_may_be_given_up`. It fails with the fix
  switched off.
- **Cost:** The names of uploads were not recorded, so their quiet ends and empty files are unsure until they are
  imported again.
