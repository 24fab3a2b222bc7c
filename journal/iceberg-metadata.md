# Iceberg metadata

## The problem

The catalog swaps thousands of bundles a second, and an Iceberg commit writes three or more objects.
So Iceberg cannot be the commit log. Yet a load must see every reported commit, a finished table
must be readable with only the store running, and a deposed catalog must not spoil either.

## What was chosen (bceb564)

**Derive on demand.** A snapshot is one table version, and its ID is a function of the table and
the version, so it is the same after a takeover. Metadata is written for a load that finds it out of
date, when a run finishes, and between expiry and the sweep. A run of 42,000 bundles that nobody
reads leaves exactly one `metadata.json`.

**The store is the only cache.** A load reads the hint and the newest document, and compares them
with a confirmed snapshot of the state. That took 7 to 23 ms. There is nothing to invalidate or to
recover: memory only says [which generation to ask for](serial-trips.md). A new catalog makes the same comparison for every table,
which covers a crash between a run's last commit and its metadata.

**Generations are dense, and created only if absent.** `v<N>.metadata.json` and `version-hint.text`
are the layout that readers already take from a bare location. Each generation reuses manifests only
from the one before, so a file that one generation lacks is never needed again. Cleaning up then
reads a single document, the oldest still in grace, however many loads there were.

**Snapshots have no parent, and every entry is `EXISTING`.** A manifest then depends only on its 500
bundles. True `ADDED` and `DELETED` entries would about double what a load encodes during a rewrite.
A parent without them would make a changelog read come back empty, which is worse than a refusal.

Not built:

| Option | Why not |
|---|---|
| Metadata on each commit, or on a timer | Every rewrite would pay, read or not |
| Names from the epoch and a serial, with no conditional PUT | A deposed process could write a generation that sorts before its successor's and lacks files that the successor uses. Cleaning up by that one deletes them |
| The pointer in the catalog's state | Fenced for free, but readers without a cluster still need the hint, so there would be two |
| Holding a run's last reply until the metadata is written | It puts the store's latency on the commit path. Instead there is a short window after `done`, which `rebundle table` and loads wait out |
| Redirects from a standby | Clients commonly drop `Authorization` on a redirect to another host |

## The load missed its target at first

`bench/tables.py`, 42,000 bundles under rewrite, on 32 cores that other work kept at a load of 85 to
210. Manifests of 500 bundles were meant to make a load cheap, on the idea that a rewrite touches a
few at a time. It does not: the costliest bundles go first, wherever they are, so one second of
commits changes manifests all over the table.

| Entries encoded by | Commit | CPU for 84 manifests | Median load | Slowest |
|---|---|---|---|---|
| The `iceberg` crate's `ManifestWriter` | fb619bf | 1.38 s | 1.14 s (one run) | 1.93 s |
| `apache-avro`'s serializer, under that writer's header | 73667f9 | 0.18 s | 0.40 to 0.56 s (three runs) | 0.85 s |

The crate builds a tree of values for each entry and resolves it against the schema. The header and
the Avro schema still come from it, and a test has it parse what we write. The price is a fixed name
for the partition field, which a column can no longer have.

A load under rewrite still scans the partitions of every changed manifest, and stores up to 84 new
manifests, which stay for an hour. A reader that polls every second for hours will show in the
store's size. Smaller manifests would help little, since the changes are scattered.

## Wrong guesses

- Polars made 188 store requests for one bundle, and pyiceberg 7. I blamed `is_between`, and a
  3,000-bundle trial with `>=` and `<` seemed to agree (26fde16). At full size it still made 179.
  Polars 2.2 drops every upper bound on a `truncate` column before it chooses manifests, to guard
  against overflow near the type's minimum. It prunes data files by their bounds afterwards, so
  those bounds matter even though the partition value says the same.
- The benchmark first proved pruning by deleting the other 41,999 files. That took longer than all
  the rest, so it counts requests, and a small test does the deleting.

## Importing 42,000 files

It met its target unchanged: 39 to 53 s from a folder, and 7 to 12 s in place. In a three-second
profile of the local import, a third of the samples were in the kernel's task switching. Each small
file is read three times and costs three requests, so that is where to look if it must be faster.

## Other readers

Trino 434 plans with Apache's own Iceberg library (1.4.2) and decodes with its own Parquet reader.
ClickHouse has its own code for both. Neither needed a change to read a table of every type
([the comparison](older-figures.md#other-readers)).

DuckDB's `iceberg` and `avro` extensions were only to be had as a third party's wheels, so it was tried
in a scratch environment and is not in the tests. Version 1.5.5 read every column type, an added
column, an empty table, an old snapshot and a bare location, also through a standby. It reported one
file read for one bundle, and showed our refusal for `DROP` and `CREATE`.
