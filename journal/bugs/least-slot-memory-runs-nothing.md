# The least slot memory ran nothing

- **Found by:** An independent test of the operator's tools.
- **How it showed:** At 64 MiB every function was killed.
- **Cause:** The bound was below what a slot needs. Five runs that copy 2,000 rows all failed at 80 MiB, one at 96, and
  none at 128.
- **Fix:** The least is 128 MiB.
- **Test:** `settings::a_mistake_is_named_with_a_hint_and_no_secret`. It was not run without the fix; the script that
  first showed the bug failed before, and passes now.
- **Cost:** Smaller values halt.
