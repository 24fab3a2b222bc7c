# An HTTP import skipped two checks

Found by an independent test of imports. It took two copies of one range, and ClickHouse's backward integers.

**Cause.** Both checks were in the command.

**Fix.** They are in `Version::check`, which the catalog runs. A column records `raw_bytes`, so that the catalog can
tell what was meant.

**Test.** `the_catalog_refuses_what_the_command_does`. Seen to fail with the fix switched off.

**Cost.** HTTP callers must say what ClickHouse's wide columns, and binary hex text, hold.
