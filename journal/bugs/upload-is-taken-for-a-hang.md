# A healthy function failed as hung

**Found by:** The simulator, on seeds 11647 and 5028727.

**How it showed:** A task that only had its upload left was killed for taking no input and giving no output.

**Cause:** It was watched in each gap between later tasks of its slot, and those gaps added up.

**Fix:** Any progress in the slot starts the count again for its uploads.

**Test:** `the_gaps_between_later_tasks_add_up_to_no_hang_of_an_upload`.

**Cost:** None.
