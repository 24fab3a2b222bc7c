# The simulator excused results that were acknowledged too early

**Found by:** An independent review of changed tests.

**How it showed:** By reading. Any result that overlapped a span which had ever been only digested was excused, even one with files.

**Cause:** The excuse was meant for digested results that the scheduler drops when a bundle proves to have changed. It did not ask when the span was digested.

**Fix:** A result is excused only if the scheduler heard of the digested span after leasing that task, and the job's results cover its input.

**Test:** `acknowledging_a_changed_bundles_files_before_they_are_recorded_is_caught`.
