# A task that was cancelled as it forked hung the slot's next Python task

- **Found by:** A fault script that cancels and resumes a Python run, once, on a busy machine. A loop of that step hung three times in about 550 turns.
- **How it showed:** One bundle of the resumed run stayed `running`. Its slot's template was awake and reading its socket, and had a dead fork.
- **Cause:** A fork gets its own link by one byte on the template's socket. The template was kept for the next task as soon as that byte was sent.
  If the fork was killed before reading it, the template took it for the start of the next request, and waited for a kilobyte that never came.
  Likewise, a fork that died just then by another hand never closed its link, which was still in that socket, so its own task hung.
- **Fix:** A template is kept only once its fork has answered. That wait also ends when the fork does, and the task gets a new template.
- **Tests:** `a_task_that_is_revoked_as_it_forks_does_not_hang_the_next` and `a_fork_that_dies_before_it_has_its_link_is_replaced`.
- **Cost:** A cancel in that moment costs its slot the template, as one a moment earlier already did.
- **Wrong guesses:** The scheduler's pacing of commits and closes, and the watcher of Python's memory. Both had just changed; the fault is as old as templates.
