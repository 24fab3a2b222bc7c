# Where a run gets its list of files

A run pins a version of each source, and the spans that it records are positions in that version's files. So the
list must be the same, and in the same order, for as long as the run lives.

The catalog derived it from its state and stored a copy in the data bucket, under the table and the version. The
scheduler read that copy. It had no checksum, was overwritten after each takeover, and its key could mean another
version once the state had been restored.

| Option | Finding |
|---|---|
| Store the copies again after a restore | Built first. It mended one of five faults, by more overwriting |
| Write each copy once, under a new key, and pin its key and checksum | Damage is then seen, but the run fails unless the catalog makes the list again. Runs of older releases have no checksum to pin, so they need that too |
| **Ask the catalog, and store no copy** | Chosen. The other option needs this one, and then only saves a request. The state is written once and checksummed already |

It goes over HTTP and not the link, since half a million files are larger than a link's message, and commits must not
wait behind them.

**Cost.** A scheduler that takes over while no catalog is up hands out no work until one is. Nothing could have been
committed meanwhile. Each submit of a version that the scheduler has not seen takes two requests to the catalog, in
place of a PUT and a GET.

**Order.** An import's order is stored. A target's is derived, and 0.3.0 changed it among files that begin in one
block. The scheduler gives a run of an earlier release the earlier order.
