# A timer interrupts the sandbox's look at a file

Open. The test is `known_issue_a_timer_interrupts_the_opening_of_a_file`. A native call fails with `EINTR`; Python's own `open` retries.

The kernel holds an `open` or an `mmap` until [the gate](../python-templates.md#chance) has judged it. Until the gate has taken the call,
a signal whose handler lacks `SA_RESTART` ends it. Python's handlers lack that flag. `WAIT_KILLABLE_RECV` covers only the time after.

| Fix | Why not |
|---|---|
| Give every handler `SA_RESTART` | Tried in plain Python 3.11. An alarm still ends `sleep`, `select` and a timed wait, but `Queue.get()` and the read of a pipe now hang. Alarms are set to end just such waits |
| Take signals on another thread | Then they would end no wait at all |
| Hold these calls only in templates | A fork inherits the filter, and no later one can relax it |
| Hold them nowhere | Then mapped files escape the scratch limit, and forks cannot read `/proc/self/maps` |
| Preload an `open` that retries | glibc's `fopen` and `dlopen` would not call it |
| Preload a handler that restarts only the held calls, by changing the saved registers | Not built. It needs a native library in the sandbox, with code for each processor |
| Let the gate own the timers, and signal a process only while it is stopped outside a held call | Not built. It would have to emulate three timers, two of which count CPU time, and every tick would stop the process |
| Start a function that sets a timer again, in an interpreter without a gate | Not built. That costs each bundle 0.3 to 0.6 s, also for a plain `alarm` as a timeout, and a task would have to begin again when its timer is first seen |
| Decide that at submit, by the handlers that the sample has left | Not built. It has the same cost, and misses a handler that is set in some bundles only, or put back after each call |
| Give handlers `SA_RESTART`, and send a second signal without it to a thread that still sleeps | Not built. The thread may wake and open a file before that arrives, so the fault would only be rarer |

The cause is in the kernel, which ends that wait with `ERESTARTSYS` and has no flag against it.
