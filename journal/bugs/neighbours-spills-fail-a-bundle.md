# Bundles failed for their neighbours' spills

**Found by:** An independent test of the cluster's limits.

**How it showed:** Each task spilled a fifth of the scratch disk. With eight slots, a third of the bundles failed for good, as having taken half of the room.

**Cause:** A slot was killed and blamed once its files were more than what was free, whoever had taken the rest.

**Fix:** A slot is blamed only past half of the room that it would have without the other slots and caches on that disk. Short of that, the smaller ones give way to the largest, and lose no try. See [sharing the scratch disk](../sharing-scratch.md).

**Test:** `a_slot_is_blamed_only_for_what_it_could_not_take_alone_and_gives_way_to_a_larger_one`, `a_neighbours_nameless_files_and_a_cache_are_counted`.

**Cost:** While a disk is short of room, each look lists the machine's processes and the other slots' files. A task that gives way loses its work.
