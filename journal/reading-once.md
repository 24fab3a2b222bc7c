# Reading each byte once

## The problem

Twelve mixed models read 4.15 times their sources. Four of the causes were in the reader.

- A row group over a quarter of the scan's memory was read in windows, and was first fetched whole just for its checksums. pyarrow writes a bundle as one row group of 18 to 32 MB.
- A tested column had two readers, so it was fetched and decompressed twice, and it was tested in every row.
- Each column had an even share of memory for all routes, about 1 MB, so `data` cut every batch short.
- Each function parsed hex text again.

## The design

1. **One reader for a column.** It decodes *pieces*: rows of a page, as indices into the page or its dictionary. Tests hold their pieces, and the routes then copy from them. Numbers of four and eight bytes go the same way.
2. **Tests run from the smallest column to the largest,** each in the rows that are left for its routes. Routes with equal predicates are one *lane*, and share their arrays.
3. **A batch has one budget.** Its length comes from the widths seen so far, and a column may take what the others leave. In a step of blocks, it borrows the memory in which the step is kept, since each function would otherwise join the parts.
4. **Hex is parsed in the scan,** once for each dictionary entry, and once for each row of a plain page however many lanes take it. A plain value that is both tested and taken is parsed twice.
5. **An import records a checksum for each 512 KiB of a chunk,** after those of the chunks.

| To check a row group that does not fit | For | Against |
|---|---|---|
| Fetch it twice | No record needed. Files of earlier imports still go this way, if they take over half the memory | Twice the bytes |
| Sum the windows as they come | One fetch | A checkpoint could commit rows before the damage was found |
| Keep it on scratch disk | No record needed | A write and a read of every byte. Not built |
| **A checksum for each window** | One fetch, and any memory | Two numbers for each MB in a listing. An open column holds two windows |

Windows hide little latency. So on a distant store a scan borrows from its pool to hold such a row group whole: at 100 ms, in virtual time, four million hashes took 1.3 s and not 5.0.

On MinIO, windows made twelve joins [five times slower](scale.md#the-mixed-models-took-337-s), together with needless splits.

## Each change

CPU nanoseconds for each source row, for the reader alone over a store in memory, with 40 MiB and batches of up to 35,000 rows. The files are the first bundle of `bench/mixed`'s chain: LZ4 for binary and Snappy for hex. Logs have ten routes, traces two and transactions one. Each figure is the least of 20 runs on a busy virtual AMD EPYC, so **differences under 10% are noise**.

| | Logs | Traces | Transactions | Hex: logs | Traces | Transactions |
|---|--:|--:|--:|--:|--:|--:|
| Before | 177 | 191 | 50 | 287 | 310 | 162 |
| The design (3b7b4c3d) | 139 | 151 | 44 | 252 | 239 | 160 |
| The same, also parsing what is decoded | | | | 264 | 248 | |
| Own LZ4 and Snappy (4a2a6461) | 102 | 126 | 45 | 212 | 215 | 174 |
| Fewer checks and passes in gathering (fa7fbd54) | 94 | 118 | 34 | 193 | 184 | 126 |
| MB fetched, before | 43 | 73 | 21 | 76 | 127 | 36 |
| MB fetched, after | 18 | 23 | 11 | 32 | 41 | 18 |
| Batches, before and after | 22, 9 | 17, 18 | 5, 5 | 42, 9 | 39, 20 | 11, 5 |

The parts of the design were not timed apart, nor was lending a step's memory. On a cluster, a model alone now fetches 1.01 times the columns that it names.

## Decompressing

It took 40% of the reader. Milliseconds for a bundle's `data` and `topic1`:

| | LZ4: 24 MB | 7 MB | Snappy: 47 MB | 17 MB |
|---|--:|--:|--:|--:|
| `lz4_flex` and `snap` | 11.7 | 2.1 | 17.5 | 6.7 |
| Copies of 32 bytes, with a branch for overlap, as a share of that | 50% | 55% | 68% | 73% |
| **One shuffle for each element, AVX-512** | **5.5** | **1.3** | **6.8** | **4.1** |
| The same with AVX2 | 5.7 | 1.3 | 7.4 | 5.1 |
| The same with neither | 9.4 | 1.8 | 11.8 | 6.9 |

Padding makes matches that overlap themselves, in no order. A table of shuffles repeats any period without a branch. Every load and store is bounds-checked. A first version, with raw pointers and built for this processor, took 4.5 ms for LZ4's 5.5. Each kernel agreed with the libraries on 3 million sound and damaged pages, in what it gave and in what it refused.

## What is left

On binary logs, the 94 ns are about 22 for decompressing, 5 for clearing its output, 30 for copying values, 6 for the copies of fetched bytes, and a flat rest of indices, levels and tests. The floor was estimated at 58. In the whole slot the reader's own code is under a tenth, and the HTTP client's one copy is 0.5%.

- Copying waits for memory, since a batch is larger than the second-level cache. Only cutting fields from the pages would spare it.
- A task that begins within a row group fetches its chunks from their start, since pyarrow writes no index of pages. It decompresses none of what it passes.
- A test of a selector parses all of each hex input.

## Wrong guesses

- `memmove` under gathering was 19% on traces, and I took that for the cost of calls. Copies of whole blocks with no call gained nothing: the time was cache misses.
- Checking each text for ASCII in place of UTF-8 saved 3% on hex traces, which is noise. Neither was kept.
- I expected parsing a shared row twice to beat parsing it once and copying. They were equal.
