# The shrink guard stopped a sound run half way

**Found by** reading [the guard's design](../shrink-guard.md#an-older-run-that-commits-after-the-release), which had noted it.

**It showed** if an older run with `--rewrite` was resumed while a newer one's release was on its way. The newer run failed in the bundles that it leaves empty, though it kept half of the rows.

**Cause.** The scheduler asks for no early release while an older run is at work, but it took the answer to one. The catalog then knew a few of the newer run's rows, and judged them against all of the older one's.

**Fix.** Such an answer lifts the guard only if no older run is at work, and none has ended since the question. Otherwise the run asks again. A run whose jobs are all sealed is guarded again too, since one of them may fail and be made again.

**Test.** `a_sound_run_is_not_stopped_by_an_older_one_that_resumes_during_its_release`. The simulator's judge now excuses such a refusal only if the whole run would shrink.

**Cost.** Such a run commits later.
