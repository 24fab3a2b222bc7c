# A refresh hinted at options that it lacks

**Found by:** An independent test of daily jobs.

**How it showed:** A blocked refresh said "add `--evolve-schema`", and then refused that argument.

**Cause:** Its runs' refusals came with the hints for `run`.

**Fix:** Such a hint now names the command that takes the option.

**Test:** `a_refresh_names_the_command_that_has_the_option_for_a_new_column`.
