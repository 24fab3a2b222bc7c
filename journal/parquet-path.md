# The Parquet path

## The problem

Twelve decoders that share one scan read once and write twelve times. With the `parquet` crate's stock Arrow writer, writing was 85% of their CPU time. Its stock reader is fast, but wants whole column chunks in memory, and a source may be one row group of 4 GB.

The goals: 2.5x a Polars pool on the dozen, 1.5x on one run, and files at most 10% larger than Polars writes with zstd level 1.

## Method

`crates/columnar/examples/decode.rs` (last at 44c9721) does jobs A (transfers) and B (swaps) by hand on one thread, with the store in memory. The input is 24 synthetic bundles written by pyarrow, one of them hot: 11.7 million logs in 583 MB. The machine had a load average of 30 to 70 on 32 cores, and identical runs differed by up to 60%. So small levers are given as profile samples, in hundredths of those in zstd's sequence decoder, whose work is the same in every variant. One such unit is about 6 ms.

## Result

CPU seconds, in release builds. A and B are the median and range of three rounds in which all three ran at the same time; the dozen (three A, nine B, 17 MiB a writer) is one round. **Polars' figures include its file I/O and ours include none**, so the ratios flatter us; `bench/` times the whole path.

| | Polars | Stock reader and writer (f2262d3) | Page-level (cafe3b7) |
|---|---|---|---|
| A: all | 5.4 (5.1 to 5.5) | 5.0 (5.0 to 7.6) | 2.9 (2.5 to 3.1) |
| A: writing | | 3.4 | 1.1 |
| A: MB | 283.2 | 297.6 | 297.9 (+5.2%) |
| B: all | 2.9 (2.8 to 3.1) | 2.5 (2.2 to 3.7) | 2.0 (1.5 to 2.1) |
| B: writing | | 1.0 | 0.34 |
| B: MB | 76.7 | 90.3 | 79.0 (+3.0%) |
| The dozen: all | 43, by adding up A and B | 21.8 | 8.9 |
| The dozen: writing | | 18.6 | 5.7 |

Sizes against Polars on other data: another seed +6.3% (A) and +3.2% (B); real mainnet logs +6.9% and -5.0%; a copy of hex-text logs +1.7%. On hex text the writer is only 1.3x the stock one, since all of it needs zstd.

B is bounded by reading, and reading by zstd, which is two thirds of it. What is left to try there is making views only for the rows that pass the filter.

A real file of one 4.0 GB row group, copied to 10 million output rows on a running cluster, took a slot to 160 MB resident at most.

## The first writer

Flat columns have their own encoders; nested ones, booleans and short decimals use the stock writer. All choices follow from the data. "Kept" is as of that time: [the second writer](#the-second-writer) replaced the trials, the probe and the copying aside.

| Lever | Commit | Measured | Kept |
|---|---|---|---|
| DELTA_BYTE_ARRAY for binary without a dictionary. It drops the padding of words, and a hash that the next row repeats, with no hashing | 60c3669 | Bytes a row against Polars: hash 16.2 against 17.6; amount 9.2 against 7.6, nearly without zstd | yes |
| DELTA_BINARY_PACKED for integers | 60c3669 | `log_index` 0.5 against 1.5 | yes |
| Weigh the dictionary after 512, 2,048 and 8,192 values, from an estimate of the values not yet seen | 60c3669 | Addresses keep one. Hashes keep one in the unsorted real file and drop it in sorted ones | yes |
| Try zstd on a page's first 4 KiB, and finish the frame with raw blocks if it saves under 15% | 60c3669 | Writing time over reading time, and MB, on A: always compress 1.26 and 272.6; under 8%, 1.03 and 284.0; **under 15%, 0.95 and 297.9**; under 25%, 0.90 and 303.4 | yes |
| Compress anyway once raw pages have cost 8% of the file | a65ed23 | A dictionary of addresses shrinks by about 14%, so without this a table of nothing else would miss the size goal | yes |
| zstd level -1 | none | 0.83 and 305.4 MB, which is +7.9% | no: too near the limit |
| Round delta widths of 5 to 7 bits up to 8, for zstd's sake | none | 0.05% to 0.5% smaller | no |
| Draw each lookup's lines into the cache in branch-free passes | 60c3669 | Dictionaries cost 106 units on A. After the next lever: 68 with it, 73 without | removed in a65ed23 |
| Copy values aside, and look up many batches' worth in one go | a65ed23 | 106 to 68 units on A; 113 to 65 on nine B | yes |
| Copy 32-byte words whole, last first, instead of suffixes of varying length | a65ed23 | With `memmove`, 37 to 29 units on A | yes |
| Batches of 2,048 or 32,768 rows instead of 8,192 | none | No difference above the noise | no |
| Let the row group use whatever the upload does not, and grow buffers by a quarter | 06b50ee | A at 17 MiB a writer: 311.0 to 297.1 MB | yes |
| Close a row group at 1.5 MiB a column, even with memory to spare | 06b50ee | Without it, 32 MiB a writer is 4% smaller, but lookups cost 79 units against 63 | yes |

pyarrow, DuckDB and Polars read every type back equal, in a test. Spark 4.3 read A, B and the hex copy with the same rows and checksums as Polars' files, once, by hand. Iceberg's own reader for Spark was not tried.

Statistics are null counts, and bounds for integers. Bounds of hashes and amounts would rule nothing out.

Spotting repeats by the identity of views was not built. pyarrow gives up on a column's dictionary after 1 MB, so equal addresses often have different views, and hashing 20 bytes is not where the time goes.

## The second writer

Two things were wrong with the first. It wrote 361 MB for a cross join that the stock writer puts in 14, and 24 against 15 MB for an aggregate. And it was still over a quarter of job A and 40% of the dozen.

### Size

Both faults had one cause: choices were made once, from the start of the data. A dictionary was dropped for good if 512 values showed no repeat, and zstd was judged on a page's first 4 KiB. `tests/columnar/size.rs` now holds 218 shapes of data within 10% of the stock writer (give or take 4 KB). The first writer failed 79 of them, the worst by 39 times.

| Lever | Commit | Measured |
|---|---|---|
| A HyperLogLog of each chunk that has no dictionary. When one would pay, the pages are read back and written again. A dictionary whose new values stop repeating is closed, and the chunk goes on without | fabab85 | With the next two, the cross join went from 361 to 5 MB and the aggregate from 24 to 15. The census costs 6% to 8% of the writer's time |
| Four samples across a page, and a search for long repeats at 16 spots | fabab85 | Not measured alone. It is for wide values that are alike, which were 33 times the stock writer's size |
| Run-length encode indices that have runs; PLAIN for integers whose deltas compress worse; no prefixes under 4 bytes | fabab85 | Not measured alone |
| Write the zstd frame of a dictionary of random values by hand: every length after the first is the same match, which takes a few bits at most | fabab85 | 20.1 bytes an address instead of 24, for the price of a copy. With the rest of that commit, A went from 341.9 MB to under 329 |
| Remember across row groups that a dictionary paid late | f0c354a | Reading back is slow. The cross join took 2.7 to 3.0 CPU seconds without this and 1.2 with it; the first writer took 0.9 to 1.3 |
| Count on zstd for a double that the next row repeats | 6b7d025 | Such columns had been twice Polars' size |
| Bytes forgone on suffixes count one and a half times | a37a6ef | A table of only amounts: from 12% to 9% over Polars. Lowering the limit for all columns from 7% to 5% did the same, but cost 7% to 11% of the writer's time |

Against Polars, on 11 bundles: A +1.7%, B +0.7%, and the other ten decoders from -3.0% to +5.7%. On real logs: A +2.2%, B +0.2%. pyarrow, DuckDB and Polars read all 218 shapes equal, once, by hand, and the median was 0.84 of Polars' size.

### Speed

**The aim was a third less time. A came close, and the dozen and B did not.** Both measures are from a machine with a load average of 80 to 180, with the two writers running at the same moment.

| | A | B | The dozen |
|---|---|---|---|
| Profile samples in the writer, `memmove` and `memset`, in `cargo bench -p rebundle-engine -- speed`: 3efaab6 against 972417f, means of four pairs | -31% | -3% | -25% |
| Writing time over reading time in `decode.rs`, three pairs: the first writer | 0.60, 0.64, 0.57 | 0.19, 0.17, 0.18 | 3.12, 2.92, 3.00 |
| The same at 3fde6f3 | 0.44, 0.44, 0.44 | 0.16, 0.17, 0.15 | 2.36, 2.48, 2.40 |

Figures in nanoseconds are from throwaway benchmarks of one loop. Units are as under [Method](#method); the first writer took 132 on A.

| Lever | Commit | Measured | Kept |
|---|---|---|---|
| Gather 512 values end to end, and look them up in passes that take no branch | fabab85 | Ns an address, with 12 dictionaries in turn: 46 to 41 | yes |
| Read each slot and entry beforehand, in loops that do nothing else | none | To 26 ns. But with the census, the whole writer was no faster than the first: 132 units | no |
| Prefetch slots while hashing, entries while numbering, and the source before gathering | fabab85 | With 30 dictionaries: 11 ns, against 19 for those loops and 32 for the first writer. With the next two, 132 to 86 units | yes |
| Pack deltas as they come; AVX2 for them and for bounds, chosen at run time | fabab85 | Deltas 4.8 to 2.6 units | yes |
| Leave values raw unless zstd saves 25%, not 15%, while that costs under 7% of the file | fabab85 | A's doubles are mostly left raw. The hand-written frames pay for it | yes |
| Hash for the census in a vectorised pass of its own, and prefetch its registers | fabab85, dace88e | 2.0 to 1.3 ns a double, and 3.1 to 1.8 a word. The prefetch took another quarter off the registers' pass | yes |
| Find prefixes eight bytes at a time, and copy suffixes in the same pass | 3efaab6 | 4.9 to 3.9 ns a word. A mask of bytes took 5.7 | yes |
| Copy 13,000 to 60,000 values aside before looking them up | none | Up to 15% faster without prefetching, and slower with it | no |
| Leave the lengths of hashes raw too | fabab85 | It used up the bytes that may be forgone, so doubles were compressed instead: 11 units in zstd's search, against 6 | removed in 3efaab6 |
| Other zstd settings for those lengths, or widths of 8 bits | none | 3.6 to 9 ns a row against 5.9, and the one clearly faster was 40% larger | no |
| Prefetch the end of the page before appending to it | none | No difference | no |
| Grow small buffers threefold | none | About 1.5% of the writer, for row groups that would hold less | no |

What is left of the dozen's writing is flat: dictionaries 24%, zstd 15%, copying and clearing 11%, gathering 10%, suffixes 9%, the census 8%. The checksum is 2%, and uploads are not signed by content. Source dictionaries were again not carried through: the scan now copies the values that it picks, so a view no longer names an entry. Handing raw pages to the upload without a copy was not tried; that copy is 1.4%.

A new test of memory found that like columns all grow in the same step, which took either writer about 15% past its budget. That growth is now foreseen (3fde6f3), and the same cases peak at 85% to 93%.

## The reader

A planner task reads footers and starts requests under byte credits. A row group that fits a quarter of the budget is fetched whole, joined with its neighbours; a larger one is fetched in windows for each column. Page headers are parsed here, because the `parquet` crate reads them only from blocking sources. Pages are checked, decompressed once, and queued for the stock decoders.

| Lever | Commit | Measured | Kept |
|---|---|---|---|
| Stream pages instead of column chunks | 60c3669 | The same CPU time as the stock reader. A row group of over 64 MiB is read within a 16 MiB budget | yes |
| A decoder of our own for binary and text: levels straight to bitmaps, views made in place, a 4-byte table for dictionaries of one width | 60c3669, a65ed23 | Side by side on one core, three times: 0.679, 0.650 and 0.619 s, against 0.680, 0.653 and 0.623 s for the stock decoder | removed in 23f13b9 |

## Wrong guesses

- **That the stock view decoder was slow.** It was 40% of reading in the first profile, so a new one was written, with the crate's only `unsafe`. Its time had been misses of the cache, and the new one took the same misses.
- **That a lookup costs about 12 ns.** It cost 60. Decompressing the next batch pushes every table out of the cache, so the cure was to look up less often, not to hash faster.
- **That a writer's memory could be split in halves.** Buffers and tables took most of the row group's half, which left groups so small that files grew by a tenth.
- **That a profile shows the program.** The first was 37% kernel time for clearing pages, because the example kept its files in fresh memory. On a running cluster that is under 1%.
- **That lookups without branches would overlap their own misses.** 86% of the loop's samples were on one load. Loops that only read did better, and only a prefetch instruction hid the wait.
- **That a trial could compare sizes before compression.** Lengths shrink to a third under zstd and indices do not, so transaction hashes kept a dictionary that was larger as well as slower.
- **That samples in zstd's decoder are a fixed unit.** Beside the second writer they were 4% to 7% more, for a reason not found. Going by them would have claimed 36% on A instead of 31%.

## Known limits

- A span that starts inside a huge row group fetches the pages before it. It decompresses them only for nested columns. An offset index, where a file has one, could spare the fetch.
- A page is decompressed whole, whatever the budget, up to 256 MiB.
- Without page checksums, which few writers add, a damaged value cannot be told from a true one. Damaged structure is refused: 180,000 seeded corruptions gave an error, or valid arrays of the right length.
- DuckDB's `PARQUET_VERSION V2` writes deltas that are too wide for 32-bit integers more than 2^31 apart. Such files are refused, as pyarrow refuses them.
- Ten of the 218 shapes are more than 10% larger than Polars' files, though not than the stock writer's. Nine are a constant followed by an exact cycle of 20,000 values, at up to twice the size. The other is a constant double with rare exceptions, at 13%.
- A chunk is written again only if its dictionary fits the memory that is free, so repeats that lie further apart than that are missed.
- A value whose hash shares another's tag enters a dictionary a little later, and hashes are seeded at random. So the same rows do not always give the same bytes.
- Spark has not read the second writer's files.
