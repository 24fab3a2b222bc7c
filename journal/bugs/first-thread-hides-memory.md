# A function could hide from the watchdog by ending its first thread

**Found by:** A reading of the watchdog, after mapped files had escaped it.

**How it showed:** A function whose first thread had ended held more than its slot's memory, and was not killed for it.

**Cause:** Linux then shows no memory and no open files under the process's own number.

**Fix:** The watchdog looks through one of its other threads.

**Test:** `hoarding_memory_once_the_first_thread_has_ended`.

**Cost:** One more read of `/proc` for each child, ten times a second.
