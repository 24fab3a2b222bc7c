# Deep SQL was not planned in time

**Found by:** The tests, before any release had it.

**How it showed:** A query of 600 filtered steps was refused after two minutes, where it took 16 s.

**Cause:** The search for tested windows rebuilt all nodes below each filter. Besides, the rule asked the optimiser to
skip the nodes below the root with `Jump`, which DataFusion ignores. So it walked the plan again from each of them.

**Fix:** [That search is gone](untested-window-keeps-spellings-apart.md), and the rule answers `Stop`. The test takes 11 s for 35.

**Test:** `query_and_the_check_answer_deep_sql_or_name_the_limit`.

**Cost:** None.
