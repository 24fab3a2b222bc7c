# Forking each Python task from a template

Since 0.3.0 every task started an interpreter, so that no state could pass between bundles. That cost 0.3 to 0.6 CPU
seconds, where a plain pool does a bundle of 18 MB in 0.05 to 0.35. The code is `crates/python`.

## Options

| Option | |
|---|---|
| Reuse a process, and detect state | 0.2.0. It [cannot be detected](python-cuts.md#state) |
| One template for each run, a whole interpreter | Prototyped. Each takes 100 to 155 MiB, so twelve runs started 109 for 216 tasks. It needs long turns on a slot, and rules out a shared scan |
| **A tree: interpreter, leading imports, file** | A run's template owns only the pages that its file has touched. One that is evicted is made again by a fork, so the scheduler needed no turns |

The tree's price is one sandbox, and so one folder, for all users with the same packages. A second Landlock layer for
each fork would be applied by Python code, and libraries keep `TMPDIR` from their import. So processes take turns: all
others are frozen, and the folder is emptied between turns. The two shared templates never get a function's text. A fork
that is thrown away reads its imports.

## The rule

A template sees no rows. It forks only with a permit from the slot, which holds `clone` in a seccomp notifier. It is
frozen and inspected before its first fork, and after each. `crates/engine/tests/slot/templates.rs` has each case.

| The file | A fork would | Seen by |
|---|---|---|
| Starts a thread | Hang or crash | `/proc`. Polars' cleaner is allowed by name, but only before any of the file has run |
| Leaves a file, or has one open or mapped | Share its offset or contents | `/proc`, and the folder |
| Draws entropy | Repeat it | The notifier counts `getrandom`. `MAP_DROPPABLE` is refused, so that glibc cannot draw without the call. `pc.random` is wrapped, and an audit hook draws when Python opens `/dev/urandom` |
| Seeds or draws from a global generator, or sets a timer | Lose the seed, or repeat the number | The runner compares states |

Such a file is run by each task's own process, which is still a fork of its imports. Forks reseed `random`, numpy, and any
`random.Random` that an import made without a seed.

Leading imports are judged one by one in the same way, and one that fails costs the file both templates. At first their draws were not
counted, and a package's `default_rng()` gave every bundle and later runs the same numbers. Draws are excused only in the imports of
numpy, pandas, pyarrow, Polars, DuckDB, eth_abi and eth_utils. So another package loses its templates even for seeding a hash table.

Not seen: the clock, the process ID, `/dev/urandom` opened by native code, and draws by the interpreter's startup hooks.
The notifier could hold each `openat`, but
a signal would then interrupt opens that libraries do not retry. The audit hook cost a pandas loop nothing measurable (0.22 s either way).

## Memory

Resident sizes count a fork's pages again. `crates/footprint` reads the exact share at most every two seconds while there is room.
Between those, page faults bound what has been copied. Mapped libraries count once. The youngest file's template is
evicted first, since runs take turns and the oldest is needed next.

## Results

CPU ms for a bundle of 335,000 logs, on one slot, with a run's start spread over four bundles. The machine's load was 100
to 200 on 32 cores, and repeats differed by 20%. The pool's figures are from `bench/run` in the same hour.

| Function | Slot | Python | Pool | The check, once |
|---|--:|--:|--:|--:|
| pyarrow, a group by | 50 | 90 | 62 | 180 |
| pyarrow, transfers | 105 | 92 | 147 | 200 |
| Polars, ticks | 68 | 140 | 50 | 445 |
| pandas, prices | 110 | 340 | 220 | 860 |
| The same with `BATCH_ROWS = 65536` | 92 | 207 | 220 | 600 |
| DuckDB, connecting in each call | 160 | 690 | 115 | 2,650 |
| The same with 65,536 | 195 | 400 | 115 | 2,570 |

**The aim of 0.8 times the pool is missed.** On four bundles, check included, the eight vectorised functions had a median of 0.40
by wall time and the least had 0.05, before the last three changes below. Two unchanged row loops had 0.79 and 0.71. The pool calls
a function once for a file, and we call it 21 times, at 2 to 60 ms of fixed cost each. It also has no check.

An almost empty bundle takes 38 ms with pyarrow, 41 with a loop, 54 with Polars and 129 where each call connects DuckDB.

| Change | By itself |
|---|---|
| The fork | In the prototype, from 1,600 to 1,000 ms with pyarrow, and from 3,450 to 1,960 with a file that is slow to load |
| Dense columns from the scan | In the prototype, from 380 to 290 ms |
| No one-block first call if the sample gave little output | Half of the calls. Not timed alone |
| Trimming the slot's heap only when it has grown | The kernel's zeroing of pages was 18% of the samples of a `SOURCE` loop. The slot went from 205 to 106 ms |
| Importing `pyarrow.acero` in the template | 17 ms for each task that groups |
| Probing the interpreter only if its folders have changed | About 40 ms for each run and slot |

Input is gathered by the scan and copied once into shared memory. A section that spans several of the scan's batches is joined
first, which is a second copy. Output is written there once, and copied out before it is validated, since the process could
change it meanwhile.

What is left: the kernel is a third of Python's samples, for the fork, its page faults and its exit.

## Wrong guesses

- **That Landlock keeps a fork out of its parent's `/proc`.** It does so between sandboxes, not within one, and it does
  not judge pipes. An existing test opened the template's standard output. A template's pipe now has mode 0.
- **That a test's slot may be a thread.** A slot measures its whole process. A test's data and two slots took 369 to 382 MiB, where
  eviction begins at 384, and under load a starting interpreter was evicted. In processes of their own, those slots take about 140.
- **That the better of two timings is enough for the advice on batches.** One slow first round would withhold it. It now goes by the
  process's CPU time, which leaves out the slot's share of a call.
- **That the template could say which process is its fork.** It has run the user's code. The kernel's list is used.
