# The cost of a cold cache

## The problem

After [the kernels](kernels.md), the profile was still flat. But the allocator's fast path took 3 to 4% of a worker, and checks of
a batch's schema stood beside loops over every row. Those run once a call, so they can only have been waiting for memory: each step
pushes twelve plans and writers out of the cache. Steps had been kept short so that their rows would stay in it, but 7 MB never did.

| Share of the computing thread, % | Mixed, binary | Realistic, binary |
|---|--:|--:|
| The scan | 28 | 25 |
| Of that, decompressing | 8 | 8 |
| Expressions and operators | 33 | 30 |
| Digest and writer, with closing files | 26 | 31 |
| Planning | 4 | 6 |

## Method

Seed 913, incremental release builds with temporary switches, and no faults. Each variant's rows were checked once. **The machine had a
load of 70 to 130 on 32 cores, and equal builds differed by up to 40% in CPU time.** So the first table counts the computing thread's
samples in user code, as a multiple of those in the unchanged decompressor. They are medians of three, on one slot.

| Each with those above it | Mixed, 4 bundles | Varied, 8 bundles |
|---|--:|--:|
| Before | 21.5 | 16.8 |
| The small kernels | 18.8 | 17.6 |
| Freed blocks of up to 2 KiB are used again first | | 16.4 |
| Those of up to 256 KiB | 15.8 | 18.0 |
| Steps of 120,000 rows, scans of 131,072, and four times the time for a call | 12.8 | 15.4 |

The least of the three for "before" on mixed was 16.9. CPU seconds of the worker's main threads, as medians of five to seven, on two slots and 8 bundles:

| Change by itself | Mixed | Varied | Realistic |
|---|---|---|---|
| Steps of 120,000 rows, and four times the time | 3.95 to 3.63 | 2.08 to 1.54 | |
| The same with longer scans | 4.79 to 3.95 | | 1.80 to 1.79 |
| Using freed blocks again | 4.95 to 4.79 | | 1.76 to 1.80 |
| The small kernels | | | 1.91 to 1.76 |

**Only the longer steps showed in every comparison on the mixed and varied sets.** A busy machine makes caches colder and the pace
slower, so it flatters them. The realistic set is row-wise, and gained nothing clear. What was kept gives each sharer at least 40 ms
for a call, where the trial gave twelve 67 ms each, and leaves a task's first call at 5 ms. That was not timed apart.

On the mixed dozen in hex, the last two changes together took those samples from 9.0 to 7.9, in two rounds whose CPU times did not differ.
They raised a slot's highest peak from 368 to 393 MiB, of 512.

The allocator's front took about 6% of all samples out of mimalloc in both sets, of which at least one came back in the front itself.
That is no clear gain, and it was unsafe code, so it was removed. It is in 2e95c0be. The figures for longer scans include it.

The small kernels were not timed apart:

- A key of up to eight bytes is its own hash, so it needs no check.
- A join drops unmatched rows without a branch, and does not check gathered text again.
- Amounts of up to 24 digits are written eight digits at a time.
- The count of distinct hex values has a cheaper hash, and a cast does not copy decimal text first.

## What was not kept

| Trial | Result |
|---|---|
| Pages of output twice as large, and row-wise calls of 32,768 rows | Mixed 3.63 to 3.68. On varied, each alone gave 1.81 and 1.63 against 2.08, which deserves a quiet machine |

Two settings of the build were timed on a quiet machine, with seed 8513. Each figure is the median of a run of three, in
CPU seconds. Wall times differed no more. Neither was kept, since one lengthens the build and the other excludes older processors.

| Build | Mixed, binary | Varied, binary |
|---|---|---|
| As it is | 23.7, 24.4, 24.1 | 9.62, 9.41, 9.80 |
| `lto = "thin"` under `[profile.release]` | 23.9, 24.2, 23.6 | 9.25, 9.30, 9.63 |
| That, and `rustflags = ["-C", "target-cpu=x86-64-v3"]` | 24.8, 24.1, 23.4 | 9.22, 10.1, 9.74 |

## What is left

[The floor](kernels.md#roofline) is still about a third of what the mixed dozen takes. No function has over 7% on binary. On hex, Snappy has 12%.

| What | Share of a worker, % |
|---|--:|
| The writer's dictionaries, which a join's indices could spare in part | 6 |
| Copying values from pages and through joins | 5 |
| zstd on a function's raw `data` | Up to 10 |
| Estimating each page's compression | 1.5 |

Hex keys are still text, and a join that runs alone still fetches a large row group in windows of 512 KiB.
