# A cache of source bytes on the workers

Hundreds of analysts read one history all day, and on 800 slots the store gave a fifth of what the workers could have used. Every run
fetched every byte again.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is kept | Blocks of 4 KiB at their own offsets in one sparse file for each version of an object, with a checksum each | Whole files would fetch columns that nobody reads. A file for each request would miss, since each query joins its ranges differently |
| How slots share it | Without a lock: all writers of a block write the same bytes, and a reader believes only its checksum | Serving it from the worker copies every byte through a pipe. A lock could be held by a paused slot |
| A changed source | Each scan fetches one byte under the file's ETag, unless it fetches anything else | Trusting the ETag in the task would hide a source that was overwritten, on some workers only |
| Bytes that the store gave wrongly once | Only files with checksums are kept, and a task that fails drops its inputs | Otherwise the cache's own checksum would vouch for them, and the bundle would fail there for good |
| The bound | Slots take room by appending to one file, whose length the worker resets each second. Never over half of the disk's room | Sweeping alone overshoots by what the slots write between two sweeps |
| Eviction | Only files unread for 30 minutes, unless it is over its bound | LRU hits nothing when reruns walk a history that is larger than the cache |
| A restart | The folder goes with the process | Keeping it needs an identity that lasts, and leaves litter. It would save one cold pass |
| A slow disk | One thread in each slot. A read that is late goes to the store, and writes past 16 MiB are dropped | |

Those that were not chosen were argued, and not built.

## Where a bundle goes

A bundle's home is the worker with the best rendezvous score, weighted by slots, so a new scheduler finds the same homes and a new
worker takes only its share. The next bundle goes to its home if that has a free slot. Otherwise the free worker takes the first of its own
that costs at least a quarter as much, and failing that the next bundle anyway.

At first the halves of a split went home too. A test of a slow store machine then had a second backup: its readers were all on one
worker, so nothing showed that the worker was not the cause. Pieces now spread as before.

A bundle that a free worker took was later sent home, where it had never been. The scheduler now remembers such readers, until it is replaced. In virtual time, a second run of 1,000 bundles
on 10 workers of 3 slots met 46 to 59 bundles anew, against 90 to 98. **On real processes with 200 bundles that alone showed no gain.** A scan opens on its lightest bundles while others may join,
and a worker looked for its own only among lighter ones. It now looks among those that cost up to twice as much. The store's bytes on a second dozen then went from 15 and 17% to 12%, in one run. With the state apart they were 11% before and 12% after, so the gain is not sure.

## Figures

The dozen decoders over 120 bundles (320 MB in, 620 MB out), on 4 workers of 8 slots and a stand-in of 25 MB/s. Unoptimised builds, a loaded machine,
one run each. The store's bytes include the submits' samples and the state.

| | Cold | Warm |
|---|--:|--:|
| Sent by the store, MB | 316 | 7.6 |
| Until all were done, s | 38.6 | 27.1 |

An earlier run sent 354 and then 23. The output is the limit once warm. **Not measured:** what writing the cache costs a cold run whose
limit is the CPU, and hits when many more workers are all busy. In virtual time, over nine in ten of 1,200 bundles return to the same one of six workers.
