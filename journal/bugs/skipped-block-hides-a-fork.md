# A skipped number hid a fork from `parent_hash`

**Found by:** An independent trial with other chains and tools.

**How it showed:** On a chain that skips numbers, an import took orphans and the block that named an earlier parent.

**Cause:** A parent was compared only with the block whose number is one less.

**Fix:** After a skipped number, a parent that is one of the 256 blocks before the last is refused. A bundle with parents that match nothing is of a sparse export, and passes, since a fingerprint of 32 bits may match by chance.

**Tests:** `cluster/imports/retractions/seams.rs`.
