# A lake's deleted rows were imported as plain files

Found by an independent test of connectors.

**How it showed.** A Delta table in `lake/chain=base/` gave its deleted rows when `lake`, or one of its partitions, was imported. So did `--only '*.parquet'` after a Delta log's cleanup or an Iceberg rollback.

**Cause.** A folder with `=` in its name was never searched for a log. Removals were only looked for in the text of JSON files.

**Fix.** Every folder above a file is searched. Where there are over 16 partitions, one listing of their root does that. A checkpoint's tombstones count, as does an Iceberg snapshot that the current one does not descend from, and a log that cannot be read.

**Test.** The last two in `imports::lakes`.

**Cost.** A second listing of a folder with many partitions. An Iceberg table with compressed metadata, or with a tag on a snapshot whose successors have expired, must be imported by its `metadata.json`.
