# A part was sent again after the store had failed in the middle of it

**Found by:** A review of the rule that [a part is sent once](../lost-parts.md).

**How it showed:** A mock that answered a part with `InternalError`, `SlowDownWrite` or `SlowDownRead` got it a second time.
No loss was seen on MinIO.

**Cause:** Those codes counted as refusals. MinIO gives them when it has given up on some of its own machines, whose writes can
still land beside the second copy.

**Fix:** They abort the upload. A plain `SlowDown` comes before any work, and is still retried.

**Test:** `once::a_part_or_a_completion_is_sent_again_only_after_a_definite_refusal`.

**Cost:** Such an answer costs the task's work since its last result, and no try.
