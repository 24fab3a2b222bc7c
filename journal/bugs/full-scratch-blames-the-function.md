# A disk that others had filled failed a function

- **Found by:** An independent test of the core.
- **How it showed:** With 100 KiB left on a worker's scratch disk, a function that wrote no file used up its tries.
- **Cause:** A slot whose files exceed the free room is killed, and that was always the function's fault. So was a write
  that found no room.
- **Fix:** Both are the worker's fault if the disk would be full without the slot's files: under a twentieth is left, taken
  to between 2 MiB and 1 GiB. What a function writes does not change that, so one that fills the disk still fails.
- **Test:** `a_full_disk_is_the_fault_of_whoever_filled_it`, `only_a_write_that_others_left_no_room_for_is_excused` and
  `a_slot_that_its_machine_ends_uses_no_try`. None can run without the fix, or fills a real disk.
- **Cost:** On such a disk, a function that would fail anywhere waits until there is room.
