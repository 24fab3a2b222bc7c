# When a machine of the store dies

## The problem

On [real machines](where-the-time-goes.md#when-machines-fail), the loss of one MinIO machine of sixteen stopped every run for 30 s, and two imports timed out on a listing.

**Wrong guess:** that our requests hung on the dead address. `bench/store_faults.py` gives each MinIO a network namespace. Plain requests to the *live* machines showed MinIO's own wait,
for every key whose set of four has the lost one:

| One machine | Uploads and reads of 600 kB | Small uploads, lookups and listings |
|---|---|---|
| Falls silent | 10 to 31 s each, for 23 s | Up to 14 s, for 13 s |
| The same, with `MINIO_CONN_USER_TIMEOUT=2s` | 2 to 8 s, for 8 s | Up to 3 s, for 3 s |
| Is frozen, with that setting or without | Uploads never end. Every read takes 30 s, for good | Up to 13 s, for 13 s |

A shared task uploads twelve files, so nearly every task met that set, and every slot was soon stuck. A copy under the same key waited for the same machine.

## What changed

| Change | Why |
|---|---|
| A late upload is raced under the next key (`s3/src/race.rs`) | That key has other holders. No late file is copied under its own key any more |
| A scan's read waits 40 s for its head | It gave up at 30 s, just before MinIO answered. With one frozen machine the dozen had not ended after 600 s |
| A peer's silence counts towards its pace | A dead machine ends no request, so its average stayed the best |
| A part goes to a new peer only after a probe | Trades walk through all addresses, and no copy rescues a part |
| A connection tries eight addresses at most | The client divides its 5 s among them, which left 27 ms for each of 184 |
| An import's listing goes on from its last key (`s3/src/list.rs`) | MinIO's token names a listing that one machine makes, so copies wait for that machine |

The third to fifth were found by reading, and are shown only in unit tests.

| Not chosen | Why |
|---|---|
| Give up a late part, and redo its task | With one slow backend, half of all tasks would be redone |
| Set a task aside while its read hangs | It needs more tasks than slots. The state's own writes wait for the same set anyway |
| Probe a key's holders before each upload | One more round trip for every file |

## Figures

The dozen decoders over 120 bundles on 16 slots, and twelve machines of 80 Mbit/s that hold the state too. **One run each, on eight cores of a loaded machine.** Every bundle was right.

| One machine is destroyed after 8 s | Calm, s | With the fault | Slot seconds redone |
|---|--:|--:|--:|
| Before | 30 | 72 | 96 |
| With all but the longer read, unoptimised | 32 | 52 | 9 |
| The same, with `MINIO_CONN_USER_TIMEOUT=3s` | 30 | 40 | 16 |

What is left without the setting is MinIO's 23 s. Over 80 bundles, with the same changes:

| Fault | Seconds |
|---|--:|
| One machine is killed, and back after 5 s | 22 |
| One is unreachable, but only for clients | 26 |
| Each in turn is so for 3 s | 26 |
| All carry a fortieth for 10 s | 36 |

With one machine frozen, and the longer read, a dozen over 24 bundles was committed after 76 s. But one `wait` returned only when the machine was thawed, at 194 s.
The catalog's reads for Iceberg metadata were failing meanwhile, which was not traced. Every bundle was right.

**The listing's first cause was not found.** Four imports of 4,000 keys at once passed at any rate down to 1 Mbit/s, and copies of pages did no harm. With a machine cut off in mid-listing,
1 of 12 failed as on the real machines, and 0 of 16 after the change. They took up to 48 s before, and 33 after.

**Racing gains nothing beside a backend that is only slow:** 54 and 57 s, against 74 and [56](budgeting-transfers.md#a-cut-is-a-trial). An upload that is given up is already in the socket's buffers,
so the backend still carries it, and the reads behind it wait as long.

## What stands in the way

- A file in parts cannot take another key, and a part that is under way at a dead address waits 30 s or more. Bundles of 100 MB have such files.
- Reads and the state's writes wait for MinIO.
