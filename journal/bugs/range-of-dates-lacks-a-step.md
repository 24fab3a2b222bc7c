# A `range` of dates lacked its last date

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** A weekly schedule lost its last row, unless the step divided the span.
- **Cause:** DataFusion ends a whole step before the stop.
- **Fix:** It is `generate_series` without the stop.
- **Test:** `a_range_has_every_date_before_its_stop`.
- **Cost:** A copy of the dates.
