# A repair gave an older run's function this release's meaning

**Found by:** An independent test of the operator's tools.

**How it showed:** 0.1.0 made a table with `substr(text, -2)`. The repair that `verify` printed gave one bundle other rows than its
neighbours, with no mark. The repair of a 0.1.0 run that needs `--per-bundle` was refused for lack of that option.

**Cause:** Only a run that goes on after an upgrade was asked whether its SQL still means the same. `mixtures.rs` had the same gap for a
stopped rerun: it told only releases before 0.3.0 from the rest. 0.1.0 had no `--per-bundle`.

**Fix:** The check finds the oldest meaning under which the SQL gives the same rows, and the run's `Recipe` records that beside its own.
If a redo shares no meaning with its origin, it must replace all the rows that the origin still has, and cannot be a repair, whose rows
would pass for the old ones in the tables made from them. A stopped rerun over such rows is marked. A repair of SQL takes the first
check's word on whether each bundle stands by itself, as a run that goes on does.

Marking every rerun over an earlier release's rows would need no such record, but would block tables whose SQL means the same.

**Test:** `meanings.rs` in the catalog's core, and `a_run_of_each_format_is_repaired_with_no_option_of_its_own`.

**Cost:** For releases before 0.3.0, only listed forms are known to mean the same, so other SQL is made again on all its blocks though its
rows may be equal. Where no redo can replace it, [a repair goes ahead](refusal-for-two-meanings-leads-nowhere.md).
