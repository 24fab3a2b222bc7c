# Files on a RAM disk escaped the slot's memory

**Found by:** An independent check of the known issues.

**How it showed:** A function held 1.5 GiB of the machine's memory in a slot of 512 MiB.

**Cause:** Such files counted only against `worker.slot_scratch`, and the default folder is a RAM disk on many systems.

**Fix:** They count as memory. So that SQL can still spill, the default and `up` take `/var/tmp` in place of a RAM disk.

**Test:** `filling_the_memory_with_files_on_a_ram_disk`.

**Cost:** A worker whose scratch folder is set to a RAM disk can no longer spill past its slots' memory.
