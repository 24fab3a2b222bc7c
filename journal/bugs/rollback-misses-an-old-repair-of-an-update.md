# A rollback missed an earlier release's repair of an update

**Found by:** An independent test of the operator's tools.

**How it showed:** Under 0.1.0, one bundle of a bad update was made again with `redo`. After the upgrade its rollback exited
0, and left the change there.

**Cause:** Earlier releases did not record redos, and none was presumed for an update.

**Fix:** An update counts as a redo if it repeats one over rows that a redo of an older run has made again.

**Test:** `an_update_is_not_rolled_back_from_under_its_repair_by_an_earlier_release`. It failed without the fix.

**Cost:** None.
