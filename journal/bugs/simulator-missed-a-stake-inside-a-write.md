# The simulator's judge missed rows that came and went inside one write

- **Found by:** the simulator with inspections, at seed 506, once a change to their retries had shifted its timing.
- **How it showed:** "r1000.24000.0 is conflicted for no reason".
- **Cause:** One write of the catalog held three swaps of bundle 22. The oldest run put 1,000 rows there as version 46, and version 47 replaced them by three.
  The refusal needs those rows: with them a run of 37 rows would have replaced over 1,100, and without them under 200. So the guard against shrinking was right at that moment. The judge counted what a run has at stake only between writes.
- **Fix:** The judge also notes the peak after each swap. The product is unchanged, and so is what the judge demands of a run that commits.
- **Test:** `every_promise_holds_while_workers_answer_inspections`, or `rebundle-sim replay 506 --inspections`.
