# A dozen lookups killed a small slot

**Found by:** The test suite, under load.

**How it showed:** `a_dozen_lookups_share_the_memory_for_their_keys` failed now and then. Its slot of 256 MiB had 120 MiB of its
program mapped, and was killed at about 137 MiB of data.

**Cause:** The keys that a memo records had a fixed 32 MiB in any slot. That left out their hash tables' spare room, and was not
charged to the operators' pool, so the caches took half of the pool besides. Bloom filters were charged only once built, and had
no limit together.

**Fix:** The keys are charged before their table grows, with its spare room, and until their memo is written. Together they get a
quarter of the pool. A Bloom filter is charged first, and takes less as the pool fills.

**Test:** That one, unchanged, and `the_keys_of_all_sides_are_charged_and_fit_a_quarter_of_the_pool`.

**Cost:** In a small slot, fewer bundles get a memo, so a refresh computes more of them.

**What is left:** With 1.5 million rows in the block and in each lookup, that slot is still killed, at 128 MiB of data. Its budget shares out
160 MiB, but a test build's program leaves it only 128. Returning freed pages sooner did not help, and was undone.
