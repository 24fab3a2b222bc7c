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

## Wrong guesses

- **"No promise depends on a clock, so skew is harmless."** The promises held, and the cluster stood
  still for seven minutes.
- **"The store's bytes will be the limit."** They were on the small cluster, at 930 MB/s from 24
  cores. On the large one, bundles small enough to fit its disks made commits the limit.
- **"What spreads rebundle over the store will spread the checker."** curl takes a name's first
  address. Fifty checkers hit one node, which refused them.
