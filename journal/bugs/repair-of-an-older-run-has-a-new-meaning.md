# A repair gives an older run's function this release's meaning

**Found by:** An independent test of the operator's tools.

**How it showed:** 0.1.0 made a table with `substr(text, -2)`. The repair that `verify` printed gave one bundle other rows than its
neighbours, with no mark. The repair of a 0.1.0 run that needs `--per-bundle` is also said to lack that option.

**Cause:** Only a run that goes on after an upgrade is asked whether its SQL still means the same. `mixtures.rs` has the same gap for a
stopped rerun: it tells only releases before 0.3.0 from the rest.

**Fix:** None yet. The check can find the oldest meaning under which the SQL gives the same rows, and the run's `Recipe` can record that
beside its own meaning. A repair of a run with an older one is then refused, and a stopped rerun over its rows is marked. Marking every
rerun over an earlier release's rows would need no such record, but would block tables whose SQL means the same.

**Test:** None yet.

**Cost:** None.
