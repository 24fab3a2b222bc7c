# A slow or throttled store never committed a bundle

- **Found by:** An independent test of limits.
- **How it showed:** With lookups of six seconds, or two a second for a bundle of 40 files, the commit stayed unresolved
  for ever.
- **Cause:** All of a commit's lookups had to succeed within the same 5 s. Late answers and good ones were thrown away.
- **Fix:** A lookup goes on after its request has been answered. What it finds is kept until the job can be decided.
- **Test:** `lookups_that_take_longer_than_a_round_add_up`.
- **Cost:** While a job waits for its other files, what is known of one can be an hour old, or more.
