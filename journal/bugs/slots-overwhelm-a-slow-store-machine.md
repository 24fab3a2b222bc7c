# Idle slots overwhelm one slow store machine

Seen twice at f5b7d2e7 [on 800 slots](../scale.md#what-f5b7d2e7-did-on-800-slots), the second time with no other work.

Twelve runs had 20 to 60 bundles left each, and committed a few in a minute. All 800 slots were busy, after thousands of splits. One MinIO machine of 150, which lost up to half
of its CPU time to its host, held 14,000 sockets, 6,000 of them abandoned, and sent 200 to 500 MB/s. In the first case it recovered within 10 s of the load's end.

The likely cause: bundles on a slow machine look hot, so idle slots split them, and requests that are late are sent again. Both add to that machine's load, until few answers
come in time. Readers are bounded for each bundle, but 25 bundles with 32 readers fill 800 slots. No request was traced.

| Tried | Result |
|---|---|
| Five times the store's TCP memory | The second stall came all the same |
| Small send buffers and no orphaned sockets on that machine | No change in 15 s |
| Its drive moved to another machine, and MinIO restarted | The next run, a full rerun, had no tail |

**Fix:** While half of a bundle's readers wait for the store, it gets more than two only as they gain. While they wait on several workers, none is backed up.
Nor does it get more than two before any has got on, unless its pieces have 64 MB each, since each reads its row group from the start.
Once several have waited long, one still for its first input, it gets no further one while they wait.
With one slow file and 48 slots, the machine then sent the file about twice, where it had sent it over four times. Judging a reader by its last heartbeat alone still failed in half of the runs. It has not been tried on 800 slots.

**Test:** `readers_that_all_wait_for_the_store_are_not_backed_up`, `a_large_file_on_a_slow_machine_gets_few_readers`.

**Cost:** A bundle's third reader may wait for one heartbeat.
