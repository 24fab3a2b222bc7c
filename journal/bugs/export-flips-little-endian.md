# An export changed its byte order after an append

- **Found by:** An independent test of connectors.
- **How it showed:** Once a file with another column was appended, the export had 5 * 2^248 for 5. Separately, files with bytes of fixed and of variable length were exported with both types.
- **Cause:** Files that were written anew had the bytes that queries get, and copies had those that are stored. Files were compared by the types that queries get.
- **Fix:** A little-endian column is written as it is stored, with its width and its writer's name, so that an import asks about it again. Files are compared by their own types.
- **Test:** `imports/copies_out.rs`.

**Regression:** An independent test found that a column of two widths could not be imported again, since only a fixed width can be
little-endian. Such a column is written big-endian, as before, and the test imports it again.
