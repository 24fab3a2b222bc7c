# A revoked analyst's apply or switch went on

- **Found by:** An independent test of the operator's tools.
- **How it showed:** `publish --stage` switched production after `user revoke`, if workers were still reading the stage's files. And an apply of a leaked token started further runs once its analyst had been added again.
- **Cause:** The scheduler asked about the user between rounds, but a switch is one long request to the catalog. It also knew her only by her name and rights.
- **Fix:** An apply or a switch records when its user was added. One check serves the scheduler's rounds and the catalog, which makes it after the files have been read.
- **Test:** `a_stage_is_not_switched_for_an_analyst_who_is_revoked_while_its_files_are_read`, and `a_new_token_of_the_same_name_does_not_revive_a_revoked_analysts_apply`.
