# The first refresh after an upgrade stamped all rows again

- **Found by:** An independent review of upgrades.
- **How it showed:** Every `now() AS made_at` of a table of 0.5.0 got the time of that refresh.
- **Cause:** The upgrade marks SQL that names a clock, since only workers parse it. The refresh went on to write, though its check had found a mere stamp.
- **Fix:** The check's finding is recorded for the run, and the refresh plans again. So it goes for each update.
- **Test:** `a_stamp_of_format_5_is_stale_only_until_its_check`.
