# A half-rewritten table's hint offered a resume that did nothing

**Found by:** An independent test of the core.

**How it showed:** The hint named `resume` for a run that was done or closed, and a run over blocks that had been pruned. A closed fix left frozen bundles half rewritten, whatever was run afterwards.

**Cause:** The hint went by the kind of leftover, and not by the state of its run.

**Fix:** It offers a resume only for an open run with bundles left, and a refresh for one that is done. A finished rerun that spares frozen bundles takes the place of an earlier one there too.

**Tests:** `cluster/refresh/beside.rs`.

**Cost:** None.
