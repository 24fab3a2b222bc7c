# The reader's codecs and kernels

## The problem

After [routing](dense-path.md), the scan was 23% to 33% of the CPU time of every set of decoders, and most of a lone selective one's. Decompression was about a third of that. Codes were unpacked one at a time and for every row, and a column that was both tested and delivered was decompressed twice.

## Codecs

Each figure is milliseconds for the pages of two generated files, 656,000 logs, on one core: the best of seven, into a warm buffer. Compare only within a table.

| LZ4, Polars' files, 79 MB | First sitting | Second |
|---|--:|--:|
| `lz4_flex` in safe mode, as the `parquet` crate has it | 34.2 | 51.1 |
| `lz4_flex` 1.0 without safe mode | 36.3 | 51.1 |
| Our own, with fixed moves of 32 or 64 bytes: the best of four and of five forms | 31.9 | 30.0 |
| **liblz4 1.10** | **21.8** | **26.9** |
| Following the sequences and copying nothing | | 12.8 |

Our own never beat liblz4, and was not kept. Half of the matches in `data` lie within 128 bytes, so they probably wait for stores that have only just been made.

| Snappy, pyarrow's hex text, 234 MB | First sitting | Second |
|---|--:|--:|
| `snap` | 102.0 | 95.9 |
| Google's 1.3.1, with AVX2 and its builtins switched on | 108.5 | 103.8 |
| Our own, moving 32 bytes, and 32 more if needed | 89.2 | |
| Our own, with no branch for runs of one byte either | | 74.7 |
| **Our own, always moving 64 bytes** | **63.9** | **58.4** |

As its crate builds it, Google's took twice as long again. So `snappy.rs` is ours: safe Rust, which a seeded test holds to `snap` on damaged input. On a busy machine it was 1.0 to 1.7 times as fast as `snap` on binary logs, but took 1.1 to 1.5 times as long on plain 64-bit integers, whose copies overlap themselves.

zstd is as it was. It already wrote into memory that was not zeroed.

## Decoding

- A flat column of bytes, text or integers has one decoder, which keeps tested pages until they are delivered. When those pass an eighth of the scan's memory, the stretch of tested rows ends early. Other columns, and row groups that spill, are still decoded twice.
- The smallest column is tested first, and each later one only on rows that one of its routes still has. A dictionary is tested whole once the rows asked about reach half its entries.
- A selected row's value is found by counting bits. Its code is picked from its run if few are wanted; otherwise all are unpacked, eight at a time.
- Gathers prefetch and keep their fixed widths among nulls. Their offsets are not validated again, and text is checked for ASCII while it is in the cache.

This adds four `unsafe` blocks: two for liblz4, and two in `Gather::finish`. The tests of damaged files reach both, and validate every array in full.

## Each change alone

`examples/scan.rs` scans from memory with five sets of routes, from twelve events to one rare one. Figures are its CPU seconds in three rounds, in optimised development builds. Run one after another, equal builds differed twofold on this virtual machine. So all six ran at once on one core, where equal builds agree within 3%. They then share its caches.

| With | zstd | LZ4 | Snappy, hex |
|---|---|---|---|
| None (bad9004) | 6.68, 6.65, 6.01 | 8.81, 7.05, 7.96 | 15.13, 12.83, 12.88 |
| Our Snappy (34fbf21) | 6.84, 6.76, 6.15 | 9.06, 7.13, 8.26 | **14.47, 10.97, 11.48** |
| Decoding, as above (3438628) | **5.77, 6.11, 4.96** | **7.35, 5.61, 6.82** | **12.47, 9.54, 9.92** |
| Snappy's checks from one table (2370c2e) | 5.75, 6.08, 5.02 | 7.18, 5.46, 6.66 | **10.58, 8.45, 8.58** |
| Prefetching lengths 8 KiB ahead, not 2 (bd4133f) | 5.71, 6.14, 5.01 | 7.07, 5.30, 6.49 | 10.45, 8.42, 8.51 |
| liblz4 (0699dd8) | 5.72, 6.09, 5.05 | **5.47, 3.95, 5.05** | 10.35, 8.40, 8.44 |
| Times as fast in all | 1.09 to 1.19 | 1.58 to 1.78 | 1.46 to 1.53 |

The parts of 3438628 were not timed apart.

Whole runs, with rows checked, were too noisy to show a gain of a tenth. These are medians of five pairs on 6 cores, with and without all of the above:

| Set | CPU seconds without | With | Times as fast by the clock, in each pair |
|---|--:|--:|---|
| The dozen, 40 bundles | 22.6 | 19.8 | 0.91 to 1.33 |
| Realistic on LZ4, 18 bundles | 10.3 | 10.2 | 0.86 to 1.06 |
| Realistic on hex | 15.5 | 15.0 | 0.89 to 1.18 |
| Varied on LZ4 | 19.3 | 15.8 | 1.05 to 1.34 |

## How near the floor

The decompressor is now 57% of the example's profile on zstd, 43% on LZ4 and 55% on Snappy. Next come `memmove`, which includes the copy of fetched bytes (5% to 11%), following lengths (3% to 7%), and gathering (under 8%). A route of 0.1% of the rows costs as much as one of 3.5%, since it still opens every dictionary of Polars' files.

## Wrong guesses

- I expected the libraries to be at the limit. That held for liblz4 alone.
- My first tidy Snappy decoder chose a block in either branch and stored it once. It lost over half of the gain.
- Closures in a `multiversion` function are not inlined into iterator adapters, so a gather made a call for each value and was slower than before. The kernels are plain loops.

## Not built

- Stopping a page or dictionary at the last selected row. With k such rows spread evenly it saves 1/(k + 1), and liblz4 cannot go on when a later batch needs more.
- A pool of page buffers. Polars' dictionary of `data` is 7 MB, which no second-level cache holds.
- Keeping a reply's pieces instead of joining them. That copy is 0.5% of a set's time.
- Fetching only the pages that a route needs, which takes a second round trip. Only columns that no open route names are left out.
