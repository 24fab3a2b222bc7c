# The dense writer

## The problem

A prototype wrote the dozen in 115 ns a source row, and [the second writer](parquet-path.md#the-second-writer) in about 500. That writer cast every binary column to views and copied them back, tried zstd on samples of every page, and searched hex text and lengths for matches that are not there. Analysts' real output, which is hex text, digits and decimals, was slower still.

## Method

`cargo run --release --example write` in `crates/columnar` gives writers a bundle of 300,000 source rows, in turn, a batch for each 8,192. `dozen` has twelve tables with Corvid's statistics. `text` has six with hex text, amounts in digits, decimals, booleans and nulls. The figures below are not that program's: its tables were given to several builds of the crate, linked into one process, which took turns in random order. Each batch was in the cache, and the store discarded its input.

**The machine had a load average of 200 to 250 on 32 cores.** Figures are medians of 30 paired ratios of thread CPU time. Two copies of one build differed by 0% and 3%, so smaller differences mean nothing.

## Result

| | `dozen`: time | Bytes a row | `text`: time | Bytes a row |
|---|---|---|---|---|
| **This writer** | **1** | 112.9 | **1** | 65.0 |
| The second writer, before 623e95c | 2.05 | 113.9 | 2.33 | 66.4 |
| The same without casts to views, and with quick casts of integers (623e95c) | 1.49 | 113.9 | 2.26 | 66.4 |
| **Taking one lever away** | | | | |
| zstd in place of Huffman-only blocks | 1.20 | 112.5 | 1.74 | 63.2 |
| Huffman coding without AVX-512, and without sampled counts | 1.00 | 112.8 | 1.16 | 65.0 |
| Weighing a dictionary against values before compression | 1.01 | 112.9 | 1.24 | 67.7 |
| Every hash in the HyperLogLog, not one in eight | 1.02 | | 1.03 | |
| Copying full raw pages, not handing their buffers to the upload | 1.02 | | 1.03 | |

Borrowing values, the bucketed dictionary, estimating zstd's gain and the writer's own booleans came in one commit (5402c92), and were not measured alone. With Huffman-only blocks, that commit took 27% off `dozen` and 39% off `text`, in five rounds.

**The prototype's 115 ns was not shown to be met.** The least seen for `dozen` was 159 ns, and the median under this load 260. The two were not timed side by side. By profile:

| Stage | Share of `dozen` | What bounds it |
|---|---|---|
| Dictionaries: lookups and rehashing | 35% | Misses of the cache. Twelve writers' tables evict each other between batches |
| Copying and clearing | 14% | Growth of dictionaries' entries, and first writes to pages |
| Suffixes and deltas | 14% | Instructions, and reading the input |
| HyperLogLog | 8% | Hashing every value that has no dictionary. The prototype has none |
| Huffman coding and zstd | 10% | Instructions |
| Estimating zstd's gain | 7% | Half is the first read of a page that has left the cache. The prototype is told its codecs |
| Checksums and CRCs | 5% | Reading cold bytes |

Against Polars with zstd level 1, the 18 tables are from 0.97 to 1.07 of its size, and twelve small tables of real logs at most 0.97. pyarrow, Polars and DuckDB read all of those equal, and Spark 4.3 read eight files equal with both of its readers, once, by hand. Iceberg's own reader was not tried, so its use of `encoding_stats` has not been seen.

## Choices

- **A Huffman coder of our own.** libzstd codes literals alone only through experimental parameters or private functions. Its public sequences API needs the same experimental feature. Ours is about 300 lines, and libzstd reads its frames back in a seeded test.
- **`unsafe` is small:** in `huffman/stream.rs`, one call after a check of the processor and two transmutes between bytes and vectors, and in `delta.rs` one comparison of 16 bytes. Seeded tests hold each to portable code. The dictionary needs none.
- **The hand-made sequences of dictionary pages stay.** They save 4 bytes of an address's 24, and now carry Huffman-coded hex too.
- **The HyperLogLog and the rewrite stay.** Leaving a wrong guess to the next row group does not help a file of one row group, which most are. Merely not counting integers whose deltas took 10 bits or less made eight shapes of `size.rs` 1.45 to 2.58 times the stock writer's size.
- **The estimate replaces trials of zstd.** On the benchmark's pages it was within 0.04 of zstd's real ratio. It misses short matches in padding, which made two shapes 12% and 15% too large, so bytes of which one value makes up over half are taken to gain more.

## What failed

| Idea | Result |
|---|---|
| No stores at addresses that depend on data: masks for lists of misses, loads of 20 Huffman codes before their stores | Slower: the coder by a quarter, lookups by 7%. The guess was that the virtual machine has speculative store bypass off. A ten-line test showed that it has not |
| Lookups pipelined in steps of 64 values | 8% to 17% slower than whole passes |
| AVX-512 for prefixes | About 15% faster on words, and 70% slower on hex hashes |
| Six entries a bucket; vectors of 256 or 1,024 values | No difference |
| Pages of 128 KiB | 4% to 6% slower |
| Tripling buffers up to 1 MiB, not 256 KiB | No faster, and 1.5% more bytes, as row groups end sooner |

## A second round

Writing and the digest were still 35% of the dozen's CPU and 29% of the realistic set's. The aim was half of that. **It was missed: they take 0.56 of their time on the realistic set, and 0.83 on the dozen.**

The tables that each set writes were exported, and up to 24 bundles of them were given to every build below, linked into one process and taking turns by bundle. Batches had up to 4,000 rows, 3 MiB were swept between rounds of batches, and the store was memory. Figures are medians of 7 paired ratios, on a virtual machine with AVX-512. The same writer differed from itself by up to 2%. Each row includes those above it.

| Time of the writer, and of the digest where that changed | Dozen | Realistic | Varied |
|---|---|---|---|
| Before, in ns for each row written | 126, 23 | 270, 84 | 296, 49 |
| Digest hex text without padding each value (41f6b1c) | 0.99, 0.94 | 0.98, 0.40 | 0.99, 0.60 |
| Pack Huffman codes in vectors (af1d398) | 0.98 | 0.83 | 0.97 |
| Prefixes and suffixes in one pass (efe4b6d) | 0.99 | 0.78 | 0.95 |
| A column's history stands in for counts and estimates, and sizes its dictionary (c5e0bbf) | 0.86 | 0.72 | 0.93 |
| A pass of its own for new entries, and a new hash (6df18b0) | 0.80 | 0.73 | 1.03 |
| Hex text as nibbles, with `0x` in a prefix or a match (8e52d06) | 0.81 | 0.68 | 0.99 |
| Single slots in place of buckets of eight (82bf308) | 0.79 | 0.63 | 0.95 |
| Remember rewrites across files; `memcmp` for values of varying length (6ecdd0a) | 0.79 | 0.61 | 0.91 |
| Long Huffman codes in vectors too (e8c50f0) | 0.80 | 0.59 | 0.91 |
| Digest eight values at once (298552d) | 0.78, 0.72 | 0.59, 0.31 | 0.90, 0.54 |
| **Entries in order, room announced first, and doubt (b57feb4)** | **0.85, 0.72** | **0.63, 0.32** | **0.92, 0.54** |
| Bytes, over those before | 1.000 | 0.963 | 0.995 |

Counting runs of indices while they are in the cache, and copying raw pages once, took 1% to 2% more off in a form that had to be mended (a99ff59 is the mended one, which was not timed). Digests keep their values.

On a cluster of 6 slots, a765d48 was run against itself with the old writer and digest, five times in turn, with rows checked. Both were builds with optimisation, but not release ones. The dozen's ranges overlap, and other work disturbed its first runs.

| | CPU s, before | After | Wall s, before | After | Output MB |
|---|---|---|---|---|---|
| Dozen, 60 bundles | 16.5 (14.0 to 18.6) | 15.1 (13.7 to 17.9) | 3.18 | 3.04 | 2,110 to 2,109 |
| Realistic on LZ4, 30 bundles | 10.8 (10.2 to 11.0) | 9.25 (8.91 to 10.1) | 2.31 | 2.13 | 464 to 446 |

### History

A slot keeps, for each column of a run, what its last chunks showed. A finding stands in for one measurement, then three, then seven. Two cheap checks still run each time: the trial of a dictionary on a chunk's first values, and the evenness of 512 bytes of each page.

My first version trusted a finding as soon as it recurred. Forty files whose columns kept changing were then 6.1% larger than without a history, mostly because a cycle of values looks distinct at first. Now a wrong finding costs two further confirmations, and they are 2.0% larger. After a lasting change, up to seven chunks may lack a dictionary that would have paid. `size.rs` tests both.

### What failed in this round

| Idea | Result |
|---|---|
| That misses of the cache bound the dictionary | Batches of 64,000 rows with no sweep saved only about 15% of lookups. A lookup is about 65 instructions, at the rate of the other kernels |
| Probing in rounds that take no branch (82bf308) | 2% to 6% faster than what stayed, together with earlier sizing. But entries came in an order that depended on random keys, so sizes varied, and one shape reached 1.12 of the stock writer's |
| Sizing a dictionary within the step that finds it worthwhile (c5e0bbf) | A hundred columns took 1.04 of their memory |
| Comparing short values by masked loads (6df18b0) | Slower than `memcmp`: a dictionary of a few names has nothing to read on into |
| One pass for suffixes | No gain on 32-byte values. It stays for digits |
| Indices as wide as the dictionary, to spare a pass | One shape grew to 1.14 |
| Prefetching the digest's input (2af8072) | No difference |

## Left

- Lookups are a third of the dozen's writer, and no other part is over a tenth. Half of the varied set's is zstd, on hex text of whole logs.
- The file's xxh3 and the upload's CRC still read pages that have left the cache: 1.8% of the dozen's CPU. xxh3 cannot be combined from parts, and its crate picks vectors only when compiling.
- Source dictionaries' codes are not carried through. The prototype gained 3% of its whole time by that.
- Signed words still go through zstd, at about four times the cost of unsigned ones.
- Long decimals are PLAIN, and so need Huffman coding or zstd. DELTA_BYTE_ARRAY would drop their padding, but was not tried with other readers.
- Dates, times and short decimals have bounds in each row group's footer, but not in Iceberg's manifests.
- A writer of 500 columns peaked at 36 MB with a budget of 32 MiB. The footer, which grows with row groups times columns, is outside the budget.
