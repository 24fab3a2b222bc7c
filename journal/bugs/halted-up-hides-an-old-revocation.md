# A halted `up` can hide a later revocation by 0.2.0 (open)

**Found by:** An independent test of the fixes to restores.

**How it showed:** A token had been replaced since a backup of 0.2.0. `up` halted on that backup, and 0.2.0 then revoked an
analyst there, whom the next upgrade revived. Going back to 0.3.0 with both buckets also revives those whom 0.4.0 revoked.

**Cause:** `replace_if_unknown` writes `tokens/` before the state is accepted or upgraded. 0.3.0 does not read 0.4.0's notes.

**Fix:** None yet. `up` should replace a token only once a catalog has taken over.

**Test:** None, as it needs the older binary.

**Cost:** None.
