# Open pages took much of both leaders

- **Found by:** The test of the whole crowd, `bench/crowd.py`, and a profile of both leaders during it.
- **How it showed:** Beside 300 pages, the catalog spent four times the CPU time on the same commits, and the scheduler three times. A third of the pages' `GET /fates` got no answer in time.
- **Cause:** Each page had the lists of runs, refreshes and tables, and the fates of the same runs, read for itself every second. A run's map took a step for each bundle, in the scheduler's one loop.
- **Fix:** Those who ask for one of those four at the same time share the next answer, as for `/freshness`. A map is made from the stretches in which jobs are kept.
- **Test:** `rounds::tests::only_those_with_one_question_share_a_round_and_a_lone_asker_does_not_wait`, and `large_tables::a_runs_map_gives_each_bundle_its_state_in_the_fewest_stretches`. Only the benchmark shows the cost.
- **Cost:** Beside pages, `runs` and `tables` may wait for the round that is under way, and for its rest of up to 3 s.
