# One worker's full disk failed every import

**Found by:** An independent test of the cluster's limits.

**How it showed:** Beside four sound workers, every large import exited 3 within a moment.

**Cause:** The worker that failed at once was the only one with a free place, so it got the same inspection three times.

**Fix:** A failed inspection waits for a worker that has not failed it. A worker rests after each failure, and its own faults use up no try while another worker is left.

**Test:** `workers_that_fail_every_question_at_once_fail_none_while_another_is_only_busy`, `a_question_fails_once_no_worker_is_fit_for_it`.

**Cost:** A worker's link has one more kind of answer.
