# Tests had lost cases, and a run did not say what it left out

**Found by:** An independent review of changed tests.

**How it showed:** By reading. A query that must succeed was cut from 600 steps to 200, and `hex(address) IN (...)` was dropped from the
routed functions. `scripts/test` said that it left out the MinIO or browser tests only before minutes of other output.

**Cause:** The cases were changed along with the code that they tested.

**Fix:** Both cases are back, and pass. The script's last line names what was left out.

**Test:** `query_and_the_check_answer_deep_sql_or_name_the_limit`, and `crates/engine/tests/slot/dense.rs`.
