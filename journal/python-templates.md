# Forking each Python task from a template

Since 0.3.0 every task started an interpreter, so that no state could pass between bundles. That cost 0.3 to 0.6 CPU
seconds, where a plain pool does a bundle of 18 MB in 0.05 to 0.35. The code is `crates/python`.

## Options

| Option | |
|---|---|
| Reuse a process, and detect state | 0.2.0. It [cannot be detected](python-cuts.md#state) |
| One template for each run, a whole interpreter | Prototyped. Each takes 100 to 155 MiB, so twelve runs started 109 for 216 tasks. It needs long turns on a slot, and rules out a shared scan |
| A tree: interpreter, leading imports, file | Built (1d8bb01c). Forks repeated [what the file had drawn](#chance) |
| **Interpreter, and well-known libraries** | Each task runs the file. Runs have no template of their own, so they cannot evict each other's |

The price is one sandbox, and so one folder, for all users with the same packages. A second Landlock layer for
each fork would be applied by Python code, and libraries keep `TMPDIR` from their import. So processes take turns: all
others are frozen, and the folder is emptied between turns. The templates never get a function's text. A fork
that is thrown away reads its imports.

## The rule

A template sees no rows. It forks only with a permit from the slot, which holds `clone` in a seccomp notifier. It is
frozen and inspected before its first fork, and after each. `crates/engine/tests/slot/templates.rs` has each case.

A process is no template if it has a second thread (but for Polars' cleaner), a file open or mapped, or anything in its folder.
That includes `/dev/null` and a copy of a standard stream, since forks share an open file's flags. A fork opens its own streams and link.
It keeps only the sandbox's three `O_PATH` handles, which have no position and whose flags cannot be set.

## Chance

A fork repeats every seed that its template holds. Two ways of seeing seeds being taken failed.

| Design | What it missed |
|---|---|
| Count `getrandom`, and wrap the known exceptions (1d8bb01c) | Testers found another library each time. Native reads of `/dev/urandom`, the clock, the processor and start-up hooks were unseen |
| Also hold opens and executable mappings, and unmap the vDSO to see the clock being read (ccb497cb) | CPython 3.11 reads the clock for every lock, and jemalloc as it allocates. So nothing was a template |
| Load twice, and compare the memory | Not built. Two readings in one second are equal, so it proves nothing |

So no template runs a file, or a package beyond seven libraries. The price is that a slow top level or package is paid for in each bundle, as in 0.5.0.

| A template runs | Judged by |
|---|---|
| Start-up hooks | The gate counts `getrandom`, opens of the random devices by any path, and new native code. A profile function sees the clock and the process ID. Any of these, ctypes, a timer or a changed generator means no template |
| The imports of the seven | Their draws from the kernel seed hash tables, or generators that forks reseed: `random`, numpy's, and each unseeded `random.Random`. An unmapped page shows whether C++'s `random_device` has run, and such an import is left to each task |

That last row is trust in those libraries, held by a test of each one's generators. DuckDB 1.1.3, 1.2.2, 1.3.2 and 1.4.1, and Polars 1.0, 1.20 and 1.31,
each gave four bundles four values. Forks also share their addresses, so `id()` is no source of chance.

Holding opens lets the gate give a fork its own `/proc/self/maps`, without which Polars 1.20 panics. A signal with a handler can
interrupt a held call in the moment before the gate takes it. Python retries it, and a native library may fail the attempt.

## Memory

Resident sizes count a fork's pages again. `crates/footprint` reads the exact share at most every two seconds while there is room.
Between those, page faults bound what has been copied. Mapped libraries count once. Page tables are added, since
reading a sparse mapping of 300 GiB takes 600 MiB of them and no resident page.

## Results

These are for the tree. [Later figures](python-overheads.md) are without a template of the file.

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
