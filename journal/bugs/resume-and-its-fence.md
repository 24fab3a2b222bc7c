# `resume` gave up in a takeover, and a refused one stopped a rollback

**Found by:** An independent test of the fixes to requests.

**How it showed:** While the catalog changed hands, `resume` exited 4 at once. One that was refused still made a rollback on
its way fail.

**Cause:** The client sent a resume only once, a rule from before it had a revision and a key. And the scheduler had the
catalog fence the run's undos before it looked whether it would obey.

**Fix:** The client repeats a resume, as it does a cancel. The scheduler asks for the fence only if the resume would act now.
An undo can still be recorded between that look and the order. The resume then waits for the catalog's answer to that undo,
so that one of the two acts. The look also keeps the run's place in the queue, which another could take meanwhile.

**Test:** Both tests in `resuming.rs`, and `of_a_rollback_and_a_resume_that_cross_exactly_one_acts`. They failed without the fix.
`a_resume_that_has_begun_keeps_the_queues_last_place_but_not_for_good` forces the race for that place.

**Cost:** With no catalog at all, `resume` tries for 45 s. One that then fails keeps its place for a minute.
