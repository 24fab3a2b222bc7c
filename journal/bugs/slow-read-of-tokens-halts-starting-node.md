# A slow read of the tokens halted a starting node

- **Found by:** An independent test of the operator's tools.
- **How it showed:** 35 analysts were added between a node's listing and its GET. It said that the tokens were missing.
- **Cause:** The object that it had listed had been pruned.
- **Fix:** A reader lists again, and believes in a loss only if the same object is still the newest.
- **Test:** `cut_off::a_slow_reader_of_a_register_outlasts_the_pruning_of_what_it_listed`. It was not run without the fix.
- **Cost:** None.
