# A hash in two bundles was missed if one table wrote it as base64

**Found by:** An independent test of the changes to SQL.

**How it showed:** A join on `decode(p.tx_hash, 'base64') = t.tx_hash`, or on Postgres's `\x...`, passed the submit and lacked rows.

**Cause:** The [first pass](hash-in-two-bundles.md) equates only bytes and hex. It found no repeat, so the keys were never computed.

**Fix:** The proof notes where a hash goes through `||`, `encode` or `decode`, other than to or from hex. From there on the first
pass proves nothing, and the keys are computed in every bundle.

**Test:** `a_hash_in_two_bundles_is_found_in_any_spelling`.

**Cost:** Such a submit computes each input of the join or group over the whole tables. If it
[cannot](uncomputable-keys-are-refused.md), it refuses.
