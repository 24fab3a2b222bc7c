# A refresh had a user's submit refused

- **Found by:** Independent tests of refresh.
- **How it showed:** A fix was refused for a gap if an append and a refresh went by during its check. An update gave up after eight checks while a refresh kept committing.
- **Cause:** The sources from before the check were compared with the target from after it. And a refresh gave way only to a run that was open.
- **Fix:** Such a refusal starts the check again if both a source and the target have moved on. While a submit is checked again, refreshes stop their runs on its target, and wait.
- **Test:** `a_fix_is_checked_again_if_a_refresh_has_overtaken_its_check` and `a_pass_that_gave_way_to_a_submit_is_started_again`
