# A flat profile, and one cliff

## The problem

Every goal against the Polars pool was missed. With each sample charged to its nearest caller in this project, no
function took over 6% of a worker on the mixed dozen in binary, or over 9% in hex. So only many small gains, or a cliff in a
set that had not been looked at, could help.

## Method

Eight bundles of seed 71, on one slot and without faults. The worker was paused until all twelve runs were submitted, so
that they shared every scan. Builds took turns three times, after one run whose rows were checked. They were incremental
release builds, which may inline less than a clean one. The two later ones also have other work of the same hour.

**The machine had a load of 50 to 110 on 32 cores, and equal builds differed by up to 20%.** So beside the worker's CPU time, each
figure counts the computing thread's samples in user code, as a multiple of those in the unchanged decompressor.

| Work | CPU s: before | With the kernels | And the scan's fix | Samples: before | With the kernels | And the fix |
|---|--:|--:|--:|--:|--:|--:|
| `mixed/binary` | 4.68 | 4.03 | 2.93 | 17.4 | 14.8 | 13.0 |
| `mixed/hex` | 5.88 | 4.88 | 5.16 | 9.9 | 7.7 | 7.8 |
| `realistic/binary` | 1.61 | 1.54 | 1.50 | 18.4 | 16.2 | 14.3 |
| `realistic/hex` | 3.29 | 3.61 | **1.69** | 15.8 | 14.0 | **8.0** |
| `varied/hex` | 2.23 | 2.33 | 2.17 | 10.9 | 9.6 | 9.4 |

Only the figures in bold stand clear of the noise by themselves. The output's size did not change.

## The cliff (f891b2cc)

A scan tests up to 131,072 rows at a time, column by column, and holds their pages. On hex logs the first columns took all the
room, so the last one cut each stretch short. The next stretch then tested the first columns again, and each function was
called on few rows. Counters of bytes showed nothing, since no page was fetched or decompressed twice.

| Option | Finding |
|---|---|
| Keep the first columns' answers | Not built. The batches would stay short |
| Learn from the last stretch | Not built. Most row groups have only a few |
| **Size a stretch by the footer's bytes of the tested columns** | Chosen. A test now counts the rows that are tested |

The same commit stopped parsing a topic to learn that it is absent. The two were not timed apart.

## Each kernel

Samples in the functions that each change touched, from the first two builds above. Every 2,000 are a second.

| Change | `mixed/binary`, of 20,078 | `mixed/hex`, of 25,907 | `realistic/binary`, of 7,160 |
|---|---|---|---|
| The digest masks a value's end, where it read a padded copy back (e9c8538f) | 754 to 572 | 1,394 to 603 | 547 to 274 |
| Huffman codes are placed by a prefix sum and one compression of bytes (272b8ea1) | 462 to 260 | 1,161 to 525 | 435 to 187 |
| Text is checked by whole buffers, for UTF-8 and its spelling (13ba6679) | 40 to 11 | 894 to 687 | 80 to 14 |
| A date is computed once for each run of equal times (8223b3e9) | 193 to 24 | 170 to 20 | |
| The writer looks up only the first value of a run (8223b3e9) | 1,331 to 1,103 | 1,275 to 1,152 | 366 to 468 |

So the last may cost decoders what it gains joins. The shared gather, its fetching ahead, and the parsing and writing of hex have no figure
of their own, since their old samples were in nameless iterators.

## Roofline

The mixed dozen in binary reads 335 MB and writes 243 MB, in 2.9 to 4 s. Decompressing takes 0.17 s of that, and the thread for I/O 0.4 s.
We estimate that the rest must move 2 to 3 GB through memory, which is 0.2 to 0.3 s at 10 GB/s. So the floor is near 0.9 s, and a third or
a quarter of what it takes.

What is left is mostly waiting for memory. In the gathers, 50 to 90% of the samples were on the load of a value, and in the allocator 93% on
the load from a free list. A step's 7 MB and twelve writers do not fit a cache of 1 MB. Only fewer passes would change that: fields cut from
the pages, hex kept as bytes until the writer, and a join's indices as the writer's codes. None of those was built.

## Wrong guesses

- I expected the compiler to vectorise the writing of hex as it does the parsing. That took 4.3% of `realistic/binary`, against 1.9% before (13ba6679). It is now one shuffle.
- I took steps to shrink on a busy machine, since their pace goes by the clock. A pace that counted a twentieth of the time gave 15.5 against 15.5.
- I left `realistic/hex` out of the first profiles, as a mix of two that I had seen. It had the only large gain.

The release profile was not tried again. [Thin LTO](speed.md) had shown no gain.
