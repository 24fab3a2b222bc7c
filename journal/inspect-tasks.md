# Who reads files for the catalog

The catalog read every new file of an import, the whole new table of a `publish`, and every file that a commit kept or put
back. Its gateway carried an analyst's `verify`, and every byte of her `s3://` import, since the command made the checksums.
So one machine's network bounded them all, and it is the machine that decides commits. Recording each import's rows by block
would have added more.

## Where the work runs

These were weighed by reasoning. Only the chosen ones were built, and no speed was measured.

| Option | Verdict |
|---|---|
| A task of a run, in an ordinary slot | It queues behind bundles that may take minutes. A rerun's commit would wait for the slots that the same rerun fills |
| A child process of the catalog | Keeps a bad file from killing the catalog, but the bytes still cross one machine |
| **A process of its own on a worker, in places beside the slots** | Chosen. Runs and inspections never wait for each other, and the process holds only the keys that it is to read with. It costs a process start, and memory beside the slots |

## What is remembered

| Option | Verdict |
|---|---|
| A durable job in the scheduler, and durable facts in the catalog | Saves work at a catalog's takeover. But it adds two writes to each check, facts to expire, and old facts that say nothing of a file's bytes today |
| **Only the catalog remembers, in memory** | Chosen. An inspection writes nothing, so a repeat is harmless. The first answer under its ID counts, and is recorded only by the step that uses it. The table's revision guards that step |

The price is that a takeover of the catalog loses an import's or a publish's checks. `verify` asks for 500 bundles at a time, and loses little.

## Slow files

The first design, commit 07e70372, answered for up to 512 files at once, by position, in two places that all runs shared.
A store can take 90 s to show that it has lost a file. So one such file held up 511 other commits, and two held up every run.

| Option | Verdict |
|---|---|
| One inspection for each file | 42,000 process starts for one rollback |
| Stream each file's facts | Frees the other commits, but not the place |
| **Facts by key, and stop after 3 s without progress** | Chosen. The rest are asked about in the other places. A slow file is begun twice |

## Late inspections

A lease lasted as long as its worker's connection. So one slow worker held up every import and index that had a question on it: on 800 slots, one stalled for 409 s.

| Option | Verdict |
|---|---|
| A deadline, and then another worker | A wrong guess throws work away, and one that is too short never ends |
| A backup after a fixed time | It would double every file of 2 GB, and everything while the store is slow |
| A backup that goes before waiting questions | A stall of the store makes all leases late, and their backups would take every place |
| **A backup once it takes three times as long as its peers, for its size** | Chosen. It waits behind its asker's other questions until it is eight times late. The first answer stops the others |

Only the last was built. Peers are the open questions of one kind and asker. Until one has been answered, each waits 2 s for every peer. A backup can be backed up in turn, after four times as long.
A worker that was late is the last to get a lease, since it has few and would otherwise be the first.
The catalog hears one answer, so it records only the winner's segments. The loser's are strays, which are deleted like those of a failed attempt.

With the inspections of one worker in four at 5% speed, three imports of 847 MB took 12.0 s for 34.2, and 5.4 to 8.2 with no slow worker. That is one run each, on four shared cores.
The later build also had the [quicker pass](importing-once.md#at-full-size), which saves a fifth of the CPU.

A file of 2 GB is late only after 32 s or more, so a slow worker that has one can still add a minute or two.

## Imports in place

That commit also left the command reading `s3://` files whole, through the gateway. Now the command only lists them. One worker
drafts the import from footers and block columns, and all workers share the checksums, 1 GiB at a time. The draft and the
checks each stay on one worker, because they compare files with each other. The command sends the list, and not the prefix,
so that the process's memory can grow with the number of files.

## With no worker

A request that only waits cannot say why, and holds its user's share of imports. A 503 would mean that the outcome is unknown.
So it gets a 429 after 10 s, and the commands ask again under a new key. Only a request that has not begun is refused, or else
a scheduler's takeover would throw away hours of a publish's reading.

## What still passes through a control node

| Bytes | Through | Why they stay |
|---|---|---|
| An analyst's reads by a plain S3 client, or by an Iceberg reader on a store with only fixed keys | A catalog's gateway | Her keys must end with her token. [Other readers](access.md#reads-that-pass-the-catalog-by) go to the store |
| The sample of a dry run, or of a Python function | A child of the scheduler | It is cut off after a few seconds, and works with no worker |
| Uploads of the day before an upgrade from 0.1.0 | The catalog | It happens once, and writes, which inspections do not |

The check that [a hash is a key](hash-keys.md) has moved to workers.
