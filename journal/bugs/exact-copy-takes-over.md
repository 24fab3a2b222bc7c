# A copy of the state took a running cluster over

- **Found by:** A review of what the first fixes for restores had left open.
- **How it showed:** A catalog was started on a backup that lacked nothing, with the real data bucket. The real catalog
  halted.
- **Cause:** Such a copy looked like a state that had been moved.
- **Fix:** A node that starts knocks in the data bucket, and the active one answers with a change. The copy then lacks
  that change, and halts.
- **Test:** `anchors::a_copy_that_lacks_nothing_leaves_a_running_original_alone`. It failed before the fix.
- **Cost:** Two HEADs a second from each active node. If the original is stopped or cut off, an exact copy still counts
  as a move. See [restores](../restores.md).
