# What real machines found

The figures and hardware are in [docs/scale.md](../docs/scale.md). Three things went wrong that no
run on one machine had shown. One scheduler and one catalog were enough: the catalog's loop was busy
for 41 s in the 299 s of the dozen, so nothing was sharded.

## A standby with a slow clock could not write

With clocks minutes apart, the run with failing machines took 600 s, and bundles stayed unresolved
for 423 s. All 24,000 were right. SlateDB stamps rows, tables and compactions with the wall clock,
and stops when a stamp is earlier than one that it holds. A successor with a slower clock took over,
failed after 10 s, restarted, and won the lease again, until its clock had caught up. The simulator
could not see this, since it replaces SlateDB.

| Option | |
|---|---|
| Carry the holder's time in the lease | Not built. A holder can go on writing after its last renewal |
| Use the store's time | Not built. It comes in whole seconds, and can step back too |
| **Start SlateDB's clock after the latest stamp in the state** | 289d684. The same faults then took 195 s, with 11 s unresolved |

That first run also lost three workers for a while, because their slow clocks refused a certificate
that was two minutes old, and it began with one worker more.

## The catalog looked up every file through one store node

The dozen committed 300 to 1,000 bundles a second, the backlog passed 30,000, and most slots idled.
The catalog's loop had been busy for 1.5 s in 90. Each commit needs a HEAD for each file, and they
all went to one MinIO node. Workers had been spread over the store, and the catalog forgotten.

No code changed: the S3 client picks among a name's addresses at random. With one name for all 82
nodes, the same backlog drained at 2,900 a second in place of 900, which is the catalog's limit.

While the store was saturated, lookups were slow, the scheduler took the late answers for pressure
and kept two requests in flight, and commits ran at 800 to 1,500 a second. See [pacing.md](pacing.md).

## Idle slots ground one bundle to dust

At the end of the dozen on 200 slots, one bundle kept nearly every slot busy for 20 s: 1,219 attempts, and
813 files in one table. On 400 slots five bundles did so for nearly a minute, all of ordinary size.
A piece smaller than a row group still fetches all of it and writes twelve files. So it is slow for
its size, looks worth splitting, and its halves are worse. With 8 or 24 slots there are too few idle
ones to feed this.

| Option | The dozen on 400 slots |
|---|---|
| No bound (289d684) | 97.0 s, 1,186 attempts at one bundle, 2,549 slot seconds redone |
| A bound on a bundle's tasks at one time | Written and dropped unmeasured: it slows the grinding but does not end it |
| **After 48 attempts, leave pieces under 8 MB whole for 10 s** | 43.7 s, 54 attempts at most, nothing redone |

The new scheduler had also forgotten which bundles it took for hot, which may have helped. The bound
limits the damage and does not remove the cause. A likely one is that a small piece's fixed cost is
learnt as its bundle's heat, which then predicts a long time for every piece. It was one of four:
see [splitting.md](splitting.md).

## At 100 MB a bundle, slots wait for the store

The plan was 200 and then 800 worker cores, over a store of 240. The machines' provider refused two
requests and met 60% of a third, which left 112 and 150. All of this is 3b34f05.

| The dozen over 208 GB | Time | Workers' CPU | A small run |
|---|---|---|---|
| A slot for each core | 133 s | 53% | 10.4 s |
| Two for each core | 105 s | 70% | 16.6 s |

The default stays at one, since two take twice the memory and make small runs wait. More reading ahead
or uploading behind in a slot might gain the same without that, and was not tried.

The grinding did not come back. On 112 slots the most files in a bundle were 62, for one of 4 GB, and
8 for an ordinary one. It had needed 200 dedicated slots to show, so this is weak evidence.

Two more runs are left out of the docs, because MinIO's drives filled: earlier tables were still there,
and deleted ones may not have been freed yet. One on 96 slots was meant as a closer baseline for the
failing machines. It had 99% of its bundles at 132 s, met the full drives, and ended at 171 s with the
right number of rows. One on 192 slots was abandoned unfinished after three minutes, with no bundle
failed at its last sample. Neither was checked against the oracle.

## Two active schedulers in one scrape

A scheduler that had been cut off for 20 s still showed `rebundle_active 1` just after healing. That is
no fault. Only the store can tell it of its successor, and it confirms with the store before every
answer, as `a_paused_scheduler_that_wakes_after_a_takeover_acknowledges_nothing` shows. The gauge could
fall after some seconds without a renewal, but then an outage of the store would read as "no node is
active" while one is. So it stays the node's own belief, and the operations page says so.

## Replaced figures

From 289d684. The failing machines were first measured on 9 workers of 5 cores and MinIO on 6 machines
of 4, over 2,000 bundles (22 GB), with eleven of the dozen and the costly function. The run took
195.5 s, against 165.8 s without faults and 192.7 s explained. It redid 97 of 6,149 slot seconds, the
longest unresolved was 11.4 s, and all 24,000 bundles were right.

From the 42,000 small bundles, a mean of 100 MB was extrapolated to take 16 to 43 minutes on 328 cores.

## Wrong guesses

- **"No promise depends on a clock, so skew is harmless."** The promises held, and the cluster stood
  still for seven minutes.
- **"The store's bytes will be the limit."** They were on the small cluster, at 930 MB/s from 24
  cores. On the large one, bundles small enough to fit its disks made commits the limit.
- **"What spreads rebundle over the store will spread the checker."** curl takes a name's first
  address. Fifty checkers hit one node, which refused them.
- **"The costly function is still costly."** The scan now picks out swaps before the hashing, so it
  hashed a twentieth of the logs, and ran for 9 s. Hashing transfers kept the workers 95% busy.
- **"The run with faults was so quick because its baseline ran on cold machines."** A late run without
  faults took as much slot time as the first: 10,721 s against 10,983, though its end met full drives.
