# The client raised nothing in a program that ignores SIGCHLD

**Found by:** An independent test of Python functions.

**How it showed:** `run` returned a failed run.

**Cause:** `Popen.wait` gives 0 for a code that the kernel did not keep.

**Fix:** A lost code is unknown. Success then takes an answer and no error.

**Test:** `a_lost_exit_code_is_not_taken_for_success`.

**Cost:** Such a program gets `OutcomeUnknown` for a refusal.
