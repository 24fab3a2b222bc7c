# Whose fault a failure is

Any error that was not the store's counted as the function's. A worker with a broken interpreter failed
fastest, so it was free first and got every retry.

| Option | |
|---|---|
| Halt a worker that fails | It can still run SQL and other packages, and an index is down only for a while |
| A `Blame` inside `Ending::Failed` | Designed, and not built: `Released` already stands for the store, so only the node lacked a name |
| **`Ending::Unfit`, chosen where the error arises** | It uses no try. The worker rests from that run for 1 to 30 s, and replaces the slot if no other work is under way in it |

A fault is the node's if it comes of getting the packages or the interpreter, of the scratch disk, or
before any of the function's code has run. All of those worked at submit. A crash after that is the
function's, or it would be tried for ever.

Some faults of a node look like any other, such as keys that the store refuses. So a bundle's next try
also avoids the worker of its last one for five seconds, if there is another.

A slot's freed memory counted towards the next function. Counting a kill only in a fresh slot was not
built: with two runs taking turns, a hungry function might never meet one. The slot gives its freed
pages back before it starts Python instead, and a task's process and files end with the task.

The cost: with no fit worker a run waits, and keeps its place, until it is cancelled. That includes a run
whose pinned wheel has left the index. Its status is `fit_worker`, and its logs have the cause.
