# An analyst's read failed when her catalog stopped

Found by an independent test of the operator's tools. It came with [reads through a catalog](../access.md).

**How it showed.** A running `export`, `query` or `verify` exited 4, though the standby had taken over.

**Cause.** A command picked one catalog as its store's endpoint, once.

**Fix.** The store's client knows her other catalogs. A read that fails is signed anew and retried at the next one, and
one that has no answer for 4 s is sent there as well.

**Test.** `an_analysts_read_goes_on_at_the_next_catalog`.

**Cost.** A store that takes over 4 s to answer gets such a read more than once. Other engines still use the one endpoint
that they are given.
