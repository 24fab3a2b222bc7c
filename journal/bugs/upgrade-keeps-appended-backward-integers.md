# An upgrade kept backward integers that 0.2.0 had appended to

**Found by:** An independent test of upgrades.

**How it showed:** ClickHouse's 256-bit integers, imported by 0.1.0, were read backwards.

**Cause:** Only versions of format 1 were marked as unchecked. A version of 0.2.0 lists the same files with no sign of who imported them.

**Fix:** The migration marks each file without checksums, in a source with binary columns. Its footer then decides. A state that 0.3.0 to 0.6.0 has given checksums is not reached.

**Test:** `nor_are_its_bytes_in_a_version_that_format_2_appended_to`

**Cost:** ClickHouse's files that 0.2.0 imported with `--raw-bytes` must be imported again, since it did not record that.
