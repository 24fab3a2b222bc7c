# The page misled in five small ways

**Found by:** An independent test of the web page.

**How it showed:** An outage of the store or the catalog advised trying the standby. A token with a pasted `…` gave "the
scheduler does not answer". A cancel that came too late said nothing. After a `publish`, a run's link to its table was
dead. Backticks and colour codes showed as they were.

**Cause:** Every failed request counted as the scheduler's, a cancel's answer was not read, a run's table was known by
its first name, and messages were shown as plain text. The scheduler also did not pass `GET /target/{run}` on.

**Fix:** Other schedulers are offered only if this one is silent or a standby. A token's characters are checked, a
cancel's answer is read, links use the table's present name, and messages are set with their code and without escape
sequences.

**Test:** `a_browser_does_not_advise_a_standby_when_the_catalog_is_at_fault`,
`a_browser_says_that_a_shortened_token_is_none`, `a_browser_says_that_a_cancel_came_too_late`,
`a_browser_follows_a_runs_table_to_its_new_name` and `a_browser_shows_neither_backticks_nor_colour_codes`.

**Cost:** None.
