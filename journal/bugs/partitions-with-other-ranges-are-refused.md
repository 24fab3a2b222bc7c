# Partitions whose files had other ranges were refused

**Found by:** The seeded histories of an exporter.

**How it showed:** After a reorg had cut one contract's file, the other's was refused as a second copy of its range.

**Cause:** Names of two partitions could overlap only if their ranges were equal, and had cryo's form.

**Fix:** Where folders give one key two values, and rows have a key, the rows decide. A reorg's copy keeps its partition and its part's number.

**Test:** `a_followed_source_has_the_true_chain_whatever_its_exporter_does`.

**Cost:** None.
