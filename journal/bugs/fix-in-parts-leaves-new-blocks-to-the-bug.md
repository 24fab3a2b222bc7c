# A fix in parts left new blocks to the old function

- **Found by:** An independent test of refresh.
- **How it showed:** A fix was run on recent blocks and then on the rest. The next refresh went on with the old function, and exited 0.
- **Cause:** The first part counted as a patch, yet it moved the end that the second had to reach.
- **Fix:** A run reaches the end together with the patches that adjoin it, so the refresh asks for `--using` in either order.
- **Test:** `a_fix_in_parts_leaves_no_new_blocks_to_the_bug_in_any_order`, and `a_rerun_up_to_a_patch_leaves_the_end_alone` for a sound case.
- **Cost:** None.
