# Speed of Python functions

Job C ran at 0.75 times a Polars pool that calls the same function, and a Python run on a tiny input
took 1.2 s where SQL took 0.15. Two things were changed: batches cross in shared memory, and an idle
slot starts the next interpreter ahead of time.

[Templates](python-templates.md) have since replaced the spare interpreter. Everything here is from release builds on a 32-core EPYC virtual machine with a load average of 35
to 180, and other work on the measured cores. **So trust the CPU times, not the wall times.** The
rows of every run were checked.

## Result

"Before" is 972417f. "After" is de56566, which also has a new reader and a faster writer; the table
of levers leaves those out. The engines took turns on 6 cores, after a warm-up.

| Work | | Before | After | Polars |
|---|---|---|---|---|
| C, 100 bundles | CPU s | 21.8, 25.3, 25.6 | 16.7, 17.5, 18.3 | 20.6, 20.5, 24.5 |
| | Wall s | 5.70, 5.27, 6.04 | 4.03, 3.86, 3.35 | 5.59, 6.29, 6.91 |
| C, the default size, seed 4711 | CPU s, median | | 36.4 | 42.8 |
| | Wall s | | 9.52, 7.61, 6.01 | 9.12, 7.31, 6.65 |
| C, 8 small bundles | Wall s, median of 6 | 1.22 | 0.38 (SQL: 0.23) | |
| The same, first on its cluster | Wall s | 1.06 | 0.97 | |
| The same, with `uv` | Wall s, median of 4 | 2.11 | 0.87 | |
| Row by row, 32 bundles | CPU s | 7.9, 8.5 | 8.5, 8.3 | |

By CPU time C is 1.18 times as fast as Polars at both sizes. By wall time the pairs range from 0.96
to 2.06. The warm-up leaves spare processes, so timed runs do not wait for an interpreter, as the peer
does not. The spares for the next run start as a run ends, and only part of their 0.3 CPU seconds
each falls inside a timing. **The first Python run on a cluster is no faster to start.**

## The profile

Percent of the workers' samples in job C.

| | Before | After |
|---|--:|--:|
| The slot in the kernel, which includes talking to the store | 13 | 8 |
| The child in the kernel | 9 | 4 |
| Views to plain binary, without its calls to `memmove` | 5 | 6 |
| `memmove` in the slot | 9 | 6 |
| The interpreter, imports included | 10 | 12 |
| Arrow's kernels in the child, and their `memmove` | 11 | 14 |
| zstd's sequence decoder, whose work is the same in both | 9 | 9 |

## Crossing

CPU seconds for 10 million logs, in three rounds, without spares. All variants ran at the same moment
on the same two cores. They were switches in one trial build, with 8 MiB of shared memory for input.

| Variant | CPU s | Kept |
|---|---|---|
| Before: Arrow's cast, one IPC buffer, a socket | 10.1, 11.6, 10.6 | |
| A cast of our own, and no IPC buffer, still by socket | 9.9, 10.8, 10.7 | for what does not fit |
| Shared memory, which the slot reaches by `pwrite` and `pread` (381e2b1) | 8.6, 8.4, 9.5 | no |
| **Shared memory, mapped in the slot too** (9d5d426) | 8.5, 8.6, 9.1 | yes |
| That with 8,192 rows a call, not 16,384 | 10.1, 9.2, 10.7 | no |
| That with 32,768 | 9.9, 9.5, 10.2 | no |
| Polars | 10.4, 9.5, 10.3 | |

- **Mapping** hardly shows above. With a core for each slot it took 10.0 samples for each of zstd's,
  against 11.4 for `pwrite`, which looks up every page. It costs two `unsafe` copies, and its pages
  count twice towards the slot's memory.
- **32,768 rows did not get a fair trial.** A fifth of its samples were the child in the kernel, mostly
  on page faults, probably because batches outgrew the 8 MiB and went by socket. The input's part is now
  16 MiB, for wide rows. The function alone, with its IPC, took 131, 127 and 122 ns a row at 16,384,
  32,768 and 65,536 rows. That is too little to break the manual's promise of at most 16,384.
- **The cast**, in ns a row over seven columns: Arrow's 110; offsets first and values second, 79;
  **one pass, 64**; that after touching every value, 83; that with a prefetch instruction, 62.
- **Arrow's allocator in the child**, in ns a row: jemalloc 131, mimalloc 121, glibc 137, once each.
  jemalloc stays, since it is [the one that is flat](flat-memory.md). Thread pools were already at one.
- **Not built: casting straight into shared memory.** It would save about 20 ns a row of copying. But
  an IPC header needs the lengths first, and a second pass costs 15.

### What keeps it safe

The slot copies output out of the shared memory, and validates only the copy. Each process has memory
of its own, of a sealed size, and the sandbox allows no new call. A process can hide at most those
20 MiB from the memory watchdog. They are freed when it is evicted.

Input is read in place, so a function that keeps a batch would see the next one overwrite it. The
runner holds a weak reference to the bytes, and says when they are free. Until then batches go by
socket. A loop over a reader holds one batch while it asks for the next, so it alternates. With the
weak reference sabotaged, the test's function saw its kept arrays change.

## Starting (de56566)

CPU milliseconds: a bare interpreter 21, the probe 42, pyarrow 207, with `pyarrow.compute` 285, and
that with the garbage collector off 258. So little can be trimmed, and a run paid it twice in a row:
for the check, and then in the slots.

A slot with no runs now starts a spare with its last function's packages, and the scheduler keeps the
slot that checked a Python function. On 8 small bundles one build took 1.15 s without spares and
0.47 s with them. A spare has its own sandbox and folder from its first instruction. It is frozen
after two seconds, since a package's start-up hook may never end. A parent to fork from was not built:
the sandbox forbids forking, and its children would inherit one working folder's rule.

A slot that still has runs starts no spare, so on a busy cluster a run pays for its start as before.

## Row by row

Nothing helped. Half is the interpreter, and a fifth is the kernel, probably because Python returns
its arenas after every call. Side by side, in CPU seconds: as it is, 14.6 and 13.5;
`PYTHONMALLOC=malloc`, 15.0 and 13.3; 4,096 rows a call, 13.7 and 13.5; 2,048 rows, 16.1 and 13.9.
Collecting garbage less often saved a tenth of the function alone. It was left, because cycles that
hold large buffers would stay longer.

## Memory

Peak MiB at a tenth, at full size, and with a slow store for 20 s, on de56566. All fit the slot.

| Case | Peaks | Within 10% |
|---|---|---|
| One bundle of 80 million logs | 267/294/269 | **no** |
| One row group of 30 million logs | 264/295/296 | **no** |
| Incompressible rows | 234/233/227 | yes |
| The join | 246/239/242 | yes |
| The self-join | 211/228/249 | yes, barely |

In the row group the child stays at 79 MiB, and the slot goes from 141 to 171. SQL on the same build
does the like (210/234/233), and Python on 972417f does not (283/284/283).

## Not known

Whether the slot and its child leave a core idle as they wait for each other. Other work took every
idle moment here. On a quiet machine, before these changes, job C kept 90% of its cores busy, and
the check at submit would explain most of the rest.

## Wrong guesses

- **That Arrow's cast was slow for its call to `memmove` for each value.** The first replacement
  avoided those, and gained 14%. Most of its time was loads from dictionaries that had left the cache.
- **That pyarrow looked for pandas again in every call**, since a call's fixed cost was 0.7 ms. It
  imports nothing. With warm caches the same call takes 0.19 ms.
- **That a run which ends well shows that kept batches are safe.** The sabotaged runs ended well too,
  because each retry got a new process. The test counts the processes.
