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
