# A scratch disk without inodes failed a function

**Found by:** An independent test of the core under faults.

**How it showed:** Other files had used up the inodes. A function that wrote temporary files used up its tries.

**Cause:** The worker looked only at free bytes.

**Fix:** It also counts free inodes, with the slot's own files added back.

**Test:** `a_disk_with_few_inodes_left_is_full` holds the rule. No test in the project fills a real disk, which needs a
private mount; the finder's script does, and fails without the fix.

**Cost:** None.
