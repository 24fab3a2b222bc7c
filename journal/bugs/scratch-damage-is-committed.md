# A flipped bit on scratch disk was committed

**Found by:** An independent test of SQL.

**How it showed:** One bit was flipped in a spilled file, and the run ended `done` with the changed value.

**Cause:** Sorts, joins, aggregates, spooled input and wide row groups all spilled plain Arrow streams, which have no
checksum. So did `query`.

**Fix:** All of them now write a `ScratchFile`. It keeps the place, length and CRC-32 of each frame of up to 128 KiB in
memory, and checks a frame before any of its bytes are used. A mismatch is reported as a fault of the scratch disk, also
for a wide row group, where the source file used to be blamed.

**Test:** `a_spill_that_is_changed_or_cut_fails_the_query` and `input_that_changed_on_disk_is_a_fault`. Both failed with
the checks switched off.

**Cost:** A CRC of each spilled byte, twice, and 24 bytes of memory for each frame. Not measured. `query` no longer has
DataFusion's limit of 100 GiB on its temporary files.
