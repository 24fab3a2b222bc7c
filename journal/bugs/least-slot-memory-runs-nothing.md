# The least slot memory ran nothing

- **Found by:** An independent test of the operator's tools.
- **How it showed:** At 64 MiB every function was killed.
- **Cause:** The bound was below what a slot needs. Five runs that copy 2,000 rows all failed at 80 MiB, one at 96, and
  none at 128.
- **Fix:** The least is 128 MiB.
- **Test:** `settings::a_mistake_is_named_with_a_hint_and_no_secret`. It was not run without the fix; the script that
  first showed the bug failed before, and passes now.
- **Cost:** Smaller values halt.

## Again at 128 MiB

- **How it showed:** A `GROUP BY` of 40,000 rows was killed for its memory.
- **Cause:** The program had grown. A release build's slot had 108 MiB of it mapped, beside 31 MiB of data.
- **Fix:** The program's pages count only so far as they leave the slot 96 MiB.
- **Not chosen:** Never counting them would loosen every limit, and every test of one, by 100 MiB. A larger least value would halt
  workers that run today, and be outgrown again.
- **Test:** `the_smallest_slot_groups_rows_however_much_of_its_program_is_mapped`.
- **Cost:** The resident size of a slot of under about 220 MiB can pass its limit, by pages that all slots share.

The same pages decided by chance whether a Python file could be loaded, so `a_query_takes_no_memory_from_the_loading_of_its_file`
sometimes failed. Just after a slot had unmapped its code, it had from 22 to 45 MiB mapped. Evictions now count 20 MiB of that at most.
