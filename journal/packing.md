# Packing small outputs

Each bundle's output is one object, however few its rows. Packing would put many in one. It was costed, and **not built**: it saves a writer little, and what it
would take from readers has to be given back with a second copy.

## Writers

A busy day has 14.4 million jobs. Amazon S3 charges $5 for a million PUTs, and $0.40 for a million lookups.

| The day's outputs | Objects | PUTs and lookups | Packed by task |
|---|--:|--:|--:|
| Every bundle of a hundred tables has rows | 14,400,000 | $78 | $0.78 |
| One in fifty has, as in `bench/settling.py busy` | 288,000 | $1.56 | $0.68 |

An empty or unchanged bundle already costs no request. That benchmark makes 0.024 writes a job, with those of the state. A task is one bundle of all the runs that share
its scan, so a pack holds two files on average there. A hundred tables that all have a few rows in every bundle are the only case that pays, and tables with large outputs gain nothing.

## Readers

10,240 files of two transfers each, against the same rows in 40 files of 256 bundles. DuckDB 2.0.1 read one column from a RAM disk, three times.

| | A file a bundle | Merged |
|---|--:|--:|
| Bytes | 20.0 MB | 1.8 MB |
| CPU time | 1.3 to 1.7 s | 0.015 s |
| Waiting for a store 25 ms away, 64 requests at once (computed) | 4 s or more | 0.03 s |

So the readers' loss is the larger one: a hundredfold. **But packing by task does not mend it.** A pack has many tables' files, and each table still has as many. Iceberg
names only whole objects, so outside readers could not read a pack at all.

## Options

| Option | Verdict |
|---|---|
| One object a task, with a whole Parquet file for each run | Every table then needs a merged copy before Iceberg can show it, so a load waits for a job. A pack lives until its last table lets go, and holds rows of tables with different readers |
| One file for many bundles of a table, written by the run | Bundles commit alone and in no order. Replacing one needs a rewrite or Iceberg's deletes, and a commit would wait for its neighbours |
| **Merged copies of settled pages, for readers only** | The one to build, when a user has such tables. A page of 256 bundles that has not changed for a while gets one file, which Iceberg's manifest names in place of theirs. A swap in that page drops it. No promise of the commit changes, and it adds one PUT to 256 |

That needs a coarser partition in Iceberg's metadata, a job that workers run unasked, and the collection of copies.
