# Importing Iceberg and Delta tables

Companies keep raw chain data in these formats. A table's folder also holds replaced and deleted rows, so one delete or compaction made it
unimportable. Reading the metadata gives the live files. The hard part is that a file alone does not give the table's rows: its columns may have
other names, its partition's values may be only in the metadata, and some of its rows may be deleted.

## Where a file's differences are applied

| Option | For | Against |
|---|---|---|
| Refuse all three | No change to the reader | A Delta file never has its partition columns, so most Delta tables would be refused |
| Copy every file that differs | The same | It would copy all of such a table through the importer's machine |
| Apply all three when reading | Nothing is copied | Positions, row counts, censuses, block bounds and leases all take a file's rows to be its live rows. One place that forgot would read deleted rows |
| **Apply names and values when reading, and copy files with deletes** | Deleted rows are not in the source at all | A table with deletes in most files is copied nearly whole, on each import |

Only the last was built. A file is listed with a `Projection`. The reader rebuilds the footer under the new names, since pruning finds statistics by
a column's path: after two columns swap names, a mere lookup table would skip row groups by the other column's bounds.

A key and an ETag then no longer say which rows a file gives. Staleness marks, block hashes, the index of hash keys and the kinds of text columns all
went by those, and now use `SourceFile::version`. Before the marks did, a refresh after such a swap computed 0 bundles and kept the old values.

## Libraries

The `iceberg` crate, already in the build, parses metadata and manifests. `delta_kernel` 0.30 would share our Arrow, but turns on `object_store`'s Azure
and GCP clients and Arrow's FFI, and its engine is two releases behind the kernel. It was not built. Replaying the log takes about 400 lines, because a
checkpoint's rows, written as JSON, are a commit's lines. Reader features are on an allow-list.

## What the tests compare

Each table is compared, row by row, with what its own writer reads: pyiceberg 0.12, ClickHouse 26.12 or deltalake 1.8. deltalake rewrites a file even
when deletion vectors are enabled, and cannot rename a column, so the test writes those commits itself and has deltalake read them.
The same goes for checkpoints in parts or with sidecars. Equality deletes and Iceberg's deletion vectors are refused, since none of these writers made any
to compare with.
