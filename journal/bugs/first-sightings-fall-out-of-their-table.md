# First sightings fell out of their table

**Found by:** A rerun of an independent test of the daily job.

**How it showed:** One of a union's two sources got earlier history. The refresh left 1,000 of 2,000 holders, and exited 0.

**Cause:** To end a false refusal, rows that can only move to earlier blocks were no longer watched at all.

**Fix:** They are watched for changes before the run's end.

**Test:** `first_sightings_are_kept_while_only_one_source_has_earlier_history`.

**Cost:** None.
