# A reorg changed earlier rows, and no refresh followed

Found by independent tests of refresh and of the HTTP API. `--from-block` named too late a block, for a file that was
overwritten in place, or over HTTP. The source took the earlier changes, and its tables kept the orphaned rows.

**Cause.** The catalog took each file before the block for a true copy if its counts were equal, and kept its bundles' marks.

**Fix.** A worker compares the copies' rows with the originals'. A difference is refused, with its block. Where an
original can no longer be read, the retraction records its bundles, and they are marked as changed.

**Tests.** `imports/retractions/earlier_rows.rs`.

**Cost.** Each file that spans the block, and its copy, is read once more.
