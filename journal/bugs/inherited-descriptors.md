# A function could use the node's open files

**Found by:** An independent test of Python functions.

**How it showed:** A cluster was started with a file open, and a function read and wrote it.

**Cause:** Landlock judges only opening, and nothing closed what was inherited.

**Fix:** The sandbox closes every descriptor but its own.

**Test:** `a_file_that_the_node_was_started_with_is_closed`.

**Cost:** None.
