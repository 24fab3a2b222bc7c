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
- **`unsafe` is three lines,** all in `huffman/stream.rs`: one call after a check of the processor, and two transmutes between bytes and vectors. A seeded test holds that kernel to the portable one. The dictionary needs none: the least of a bucket's eight slots, each XORed with the tag, is the index, and the compiler vectorises that.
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

## Left

- Source dictionaries' codes are not carried through. The prototype gained 3% of its whole time by that.
- Signed words still go through zstd, at about four times the cost of unsigned ones.
- Long decimals are PLAIN, and so need Huffman coding or zstd. DELTA_BYTE_ARRAY would drop their padding, but was not tried with other readers.
- Dates, times and short decimals have bounds in each row group's footer, but not in Iceberg's manifests.
- A writer of 500 columns peaked at 36 MB with a budget of 32 MiB. The footer, which grows with row groups times columns, is outside the budget.
