# An analyst's read fails when her catalog stops

This is open. It came with [reads through a catalog](../access.md).

**Found by:** An independent test of the operator's tools.

**How it shows:** A running `export`, `query` or `verify` exits 4, though the standby has taken over.

**Cause:** A command picks one catalog as its store's endpoint, once.

**Test:** `an_analysts_read_goes_on_at_the_next_catalog`. It is ignored, since it is a race.
