# Keeping state on the store

The catalog and the scheduler must never forget what they acknowledged, and must acknowledge nothing
once they are replaced, however long they were paused. A node may come back with an old or empty
disk. Commits have to resume within 5 s of a kill and 15 s of a pause, and a small run makes about
six durable writes in a row inside a budget of 300 ms.

The code is `crates/node/src/state` and `witness.rs`, first in 99419a0. [Writing once](writing-once.md) has since
changed how each object is written, and the figures here are from before that.

## Where the state lives

| Option | Finding |
|---|---|
| **SlateDB 0.18 on the store** | Chosen. Trials before the project, with a 10 ms flush timer: 5,700 durable writes/s at p99 15 ms from 64 writers, 145,000 records/s in batches, and with a million keys 0.6 s to open and 1.6 s to scan. No acknowledged write was lost in 19 trials of a paused writer |
| Our own log on the store | Not built. It would need SlateDB's put IDs and permanent fences all over again |
| Raft on local disks | Not built. Three more stateful nodes and recovery from old disks, while tables still depend on the store |
| PostgreSQL | Not built. A second stateful service, with its own failover |

The same trials found ten ways to misuse SlateDB:

| Trap | What we do |
|---|---|
| A write returns before it is durable | One writer task awaits durability before it reports anything |
| Reads see what is not durable | Every read filters on `Remote`. A snapshot also waits for the write in flight, which would otherwise appear between two of its reads |
| A fenced writer serves stale reads | `confirm()` is a real write, shared by concurrent callers |
| A "fenced" write may have happened | Any error ends the term, and the successor starts from the store |
| Collecting fences loses writes (5 of 11 trials) | Fences are never collected: one empty object for each takeover |
| Default scans are slow | Four reads of 1 MiB ahead |
| Retries have no bound | Kept on purpose, so that an outage only delays. Every wait ends with the term, and clients have deadlines |
| 1 GiB unflushed, 640 MiB of caches | 128 MiB, and 256 or 32 MiB (see `control-plane.md`) |
| Racing opens can leave nobody alive (5 of 55) | Only the lease's winner opens, with the epoch that it read before claiming |
| The store must keep user metadata | Checked at start, with conditional PUT |

## Group commit without a timer

Whatever is queued during one PUT goes into the next. A lone write waits for one PUT, and an idle
writer sends nothing.

Ranges over the runs of `cargo run -p rebundle-node --example measure_node` (e0c814f; one run just
before it, and one with the flush below turned off), in the dev profile, against the stand-in with
fsync, on 32 shared cores at a load average near 20:

| | Result |
|---|---|
| One writer | p50 2.4 to 3.4 ms, p99 3 to 12 ms |
| 64 writers | 7,100 to 16,700 writes/s, p99 7 to 28 ms |
| Batches of 500 | 194,000 to 206,000 records/s |
| Idle, with one standby | 4.2 to 4.4 store requests/s, of which the lease makes 3 |
| Closed port to first durable write, with a million records | 1.5 to 1.8 s, and 1.7 to 3.0 s more to scan them all |
| 9,000 links | open in 1.1 to 1.5 s; 11 to 12 KiB each, for both ends; 85,000 to 91,000 round trips/s |

The timer's figures above come from another machine and store, so they are no fair comparison.

A successor replays each log object since the last memtable flush, and SlateDB lets 4,096 pile up.
We flush every 256 groups. With 20 ms added to each request in simulated time, a takeover after
4,000 small writes takes 2.3 s with that flush and 3.6 s without.

## Who takes over

Fencing makes any takeover safe, so the lease only has to be quick and rarely wrong. One timeout
cannot be both: 5 s after a kill needs about 2 s, which a loaded machine can miss. So there are two.
After 1.5 s without a renewal, a standby takes over if the holder's port refuses connections, or is
now its own. Otherwise it waits 8 s. It counts that time in its own successful reads and writes, so
an outage that stops the holder stops the count too.

Catalog processes on one MinIO, with an empty state and a load average of 22 to 35, from the signal
until `/ready` answered:

| Fault | Seconds |
|---|---|
| SIGKILL, two standbys | 1.3, 1.5, 1.6 |
| SIGKILL of the only one, restarted at once | 1.8, 1.8, 2.4 |
| SIGSTOP, two standbys | 7.9, 8.2. The old process exited 0.03 s after it woke |

A machine that vanishes refuses nothing, so it takes as long as a pause. So does a lone node that
restarts behind a proxy under another URL.

Eight seconds missed the later aim of 5. A shorter wait alone would not do: on S3, 1% of renewals are
1 to 3 s late, which would depose a healthy node every few minutes. So the standby also probes the
holder's port at each poll, which a running server answers whatever the store does. After 2.5 s with
neither a renewal nor an answer, it takes over. A holder that answers, as a proxy in front of it would,
or that the standby has never reached, still gets 8 s.

Links were the other wait: 7.5 s of silence before a worker looked elsewhere. Closing them sooner would
drop healthy links under load. Instead, after 3 s the caller looks for another active node, and leaves
only if it finds one.

With both, the takeover benchmark (`14000 2`, a development build, a load average over 100) had commits
again 4.1 to 4.4 s after each of four pauses, where it had 8.1 to 9.7 s. Its store had no tail. A test
holds a renewal back for 5 s, and nobody takes over.

## A store that has gone back

Two memories catch it, beside [the data bucket's](restores.md). The lease carries a serial that only rises,
and the key of the state's newest object. A node halts if the serial falls and that object is gone. And every link carries the highest durable version seen of each role's state, with
the term that wrote it.

Comparing that version with the current one would miss a loss once new writes had passed it. So a
process compares other terms' versions with the one that it *inherited*. A higher one means that
it has been deposed or that the store lost a write, and one `confirm()` tells which.

Both missed a loss shorter than one renewal of the lease. The test on real processes showed it once,
when its backup and its restore fell 0.4 s apart: no node halted, and the active one would have
written on past a hole in its log. Renewing the lease with every write would close that, but doubles
the PUTs on the commit path. Instead `audit.rs` lists the log two renewals after each write, and
halts if an object that no flush has covered stays missing.

This is a best effort. It misses a loss that no running node saw, and one whose version a later
term has passed at the node that relays it.

## Damage that shows after a takeover (4ba451c, 87f5ad8)

Any error from a read ended the term, so a damaged table restarted its node for ever. SlateDB's source
showed three more ways for damage to go unreported:

| Damage | What SlateDB does | What we do |
|---|---|---|
| A wrong checksum | Reports bad data | Halt after ten tries in a row, a second apart |
| A missing table | Reports bad data, as it does for a passing 404 | A read tries for ever. Every 30 s a listing is held against the manifest, and ten in a row that lack the table halt |
| A table cut short | Retries the range for ever, as if the store were down | The same listing has its size |
| Any, met only by compaction | Logs it and starts the job again, until writes stall | A compaction that has finished no table in 30 s starts a scan of the whole state |

Counting 404s was the first idea. But a long scan of a store that drops some requests can fail ten
times in a row with nothing missing. Before a halt the manifest is read again, since a deposed process
may be looking for a table that its successor has rightly deleted.

Wrong guess: that ending the term with a halt was enough. An error during recovery left both servers
as an ordinary one, with exit code 1, so the loop remained for the damage most likely to be met first.
A test on real processes now requires code 78 at the first exit. A record that passes its checksum
and cannot be decoded halts the catalog too, and the scheduler when it recovers.

## Replacing tokens (ec4eb4f)

`rebundle token` writes the file of hashes itself, with the state store's keys. A route in the API
would have been no help with a lost operator's token, and would have let a stolen one make more. Old and new
are both valid until the old is revoked, so no node has to stop. Nodes used to trust these tokens for
good, so as to work through an outage. They still never wait for the store, but read it every 5 s.

A revoked token could come back (3c31f66). The file is replaced under `If-Match`, and an ETag is a hash
of the content. Adding and revoking an analyst restored the old bytes, so a late first try of the
add matched again. The black-box test found it, and the file now has a serial, as the lease does.

## Backups

A manifest's checksum was user metadata, which a copy to a disk and back drops. Refusing a manifest
without one would have made such a backup useless, and accepting it left it unchecked. The checksum now
follows the manifest's bytes (8a92930), where FlatBuffers ignores it. A bad one used to be handed to
SlateDB as an empty object, since it retries a store's errors. It has a wrapper for errors that must
not be retried, which we had missed, and so the halt now names the object.

Restoring only the state's bucket showed a worse fault (4c7c6f2). Iceberg metadata and listings are
in the data bucket, named by table versions that the older state gives out again. Readers were served
the forgotten commits, and a run could read a forgotten version's files. A catalog now stores each
listing itself before it trusts it. Each `metadata.json` names the term and the version of the state
that it came from, and is written afresh unless the state descends from that.

At first we only compared that version with the one that the current term had inherited. If the first
term after a restore passed the forgotten version, and ended before it had checked a table, every later
term served that table's forgotten commits. So each write now also records its version under its term's
ID, and a document is held against its own term's record. That costs one key in each write, and one
record for each takeover. Writing every table's metadata afresh in each term would need neither, but
a takeover would then encode every manifest again.

## Wrong guesses

- **"After any store error, start the wait afresh."** It looked like the cautious choice. On a store
  that lost every third reply, a standby never counted 16 clean polls and never took over, and the
  start-up probe, retried as a whole, never finished. Now a failed request just does not count, and
  the probe retries each request alone (e0c814f).
- **"Give up on a token only when every address refuses it."** A standby answers 503 before it looks
  at the token, so a worker with a bad one would have waited for ever. One refusal now halts it.
- **"Replaying the log dominates a takeover."** On loopback the extra flush made no difference that
  we could see: 1.8 s with it and 1.6 s without, nearly all of it the lease. It pays only on a
  distant store.
