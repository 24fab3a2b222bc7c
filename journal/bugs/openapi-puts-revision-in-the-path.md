# `openapi.json` put `revision` in the path

Found by an independent test of the clients.

**How it showed.** A generated client could not send it.

**Cause.** The handlers use an extractor of their own, so the description fell back on `path`.

**Fix.** The type says where it goes.

**Test.** `the_description_puts_a_revision_in_the_query` in `crates/rebundle/tests/cluster/strict_requests.rs`.

**Cost.** None.
