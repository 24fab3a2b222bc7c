# A dozen lookups killed the slot

**Found by:** An independent test under stress.

**How it showed:** Twelve joins to lookups, with 200,000 different keys in a bundle, killed every slot.

**Cause:** Each side remembered up to 16 MiB of the keys that were sought in it.

**Fix:** All sides in a slot share 32 MiB. One that passes that forgets its keys.

**Test:** `a_dozen_lookups_share_the_memory_for_their_keys`.

**Cost:** Such a bundle has no memo, so a refresh computes it again.
