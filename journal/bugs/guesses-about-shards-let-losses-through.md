# Guesses that excused missing logs let six losses through

**Found by:** An independent test of those guesses, on mainnet logs, before they were released.

**How it showed:** An export that lacked a shard was imported, and a run erased rows. 0.4.0 refused each:

- shards by transaction, in partitions by event;
- `shard=N/contract=X/` without one shard;
- a snapshot without a shard, beside an older whole one;
- one chain in ranges of numbered shards, taken for loads;
- a short load of two chains, taken for quiet blocks;
- one doubled log, which made a second chain of a shard.

**Cause:** Each guess spared a sound export a refusal, and fitted a spoilt one too.

**Fix:** The guesses about [contracts](left-out-contract-is-taken-for-a-shard.md) and [loads](loads-of-two-chains-are-taken-for-shards.md)
are gone. [Chains are told apart](chain-in-a-plain-folder-hides-a-missing-shard.md) only in a second pass after the old check, so
that it can add a refusal but remove none.

**Test:** None of its own: the first pass is the check of 0.4.0, and keeps its tests.

**Cost:** Those sound exports need `--allow-missing-shards`, as in 0.4.0.
