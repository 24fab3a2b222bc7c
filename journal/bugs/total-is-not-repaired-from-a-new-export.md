# A total could not be repaired from a new export

**Found by:** An independent test of recovery and upgrades.

**How it showed:** A total and its source had each lost a file. After a new import of equal rows, the repair still failed on the
lost one.

**Cause:** A table that is read whole was read at its old version for as long as that was retained.

**Fix:** Workers read the footers that only the old version has. If one is lost, the present version is read, and the digests
decide.

**Test:** `a_total_is_repaired_from_a_new_export_only_if_the_old_one_is_lost`

**Cost:** Such a repair's submit waits up to 20 s for them. A loss that they have not found by then, or damage outside a footer,
still fails it.
