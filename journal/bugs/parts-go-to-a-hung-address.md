# Parts went to an address that had failed its probes

**Found by:** An independent test of the cluster's limits.

**How it showed:** With one of three addresses hung, a run of ten seconds took minutes.

**Cause:** After a failed probe the balancer traded that peer away. Among few addresses it took the same one again, and gave it the part.

**Fix:** After a failed probe, the part goes to the quickest peer that has answered.

**Test:** `no_part_goes_to_a_hung_machine_among_so_few_that_each_trade_brings_it_back`.

**Cost:** None. A part can still wait 2 s for a probe.
