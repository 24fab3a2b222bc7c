# An export lost an added column

Found by an independent test of the clients.

**How it showed.** pyarrow and DuckDB read the folder without it.

**Cause.** They take the first file's columns, and older files lacked it.

**Fix.** A target's file that lacks a column is written again with nulls in it. Imported files are still copied as they
are.

**Test.** `every_exported_file_has_an_added_column` in `crates/rebundle/tests/cluster/strict_requests.rs`.

**Cost.** Such files are encoded again, so `bytes` is the size in the store and not in the folder.
