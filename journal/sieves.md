# Decoding only the rows that a filter keeps

## The problem

Job B keeps one log in twenty, and ran at 0.85 times the speed of a Polars pool. Its profile was a
third zstd, and a sixth making views of values, of which 95% were then thrown away. Job A keeps 45%,
and lost its time differently: every step after decoding followed views into pages that had already
left the cache.

## Method

CPU seconds of workers, scheduler and catalog, for 39.7 million logs in 2.0 GiB on 8 cores. Each
figure is the median of three or four runs, alternated between clusters. The machine's other cores
were overloaded, so figures compare only within one block of rows. The writer is the same in all.

## Designs

| Design | A | B | The dozen |
|---|---|---|---|
| The stock decoders on every row, then the filter (972417f) | 18.3 | 12.2 | 62.8 |
| Sieve on dictionary codes, and views only for passing rows. Levels and codes by the `parquet` crate | 19.1 | 10.0 | 63.5 |
| | | | |
| The same with our own reader of runs. Values are copied where under a quarter pass | 16.7 | 8.3 | |
| ...but never copied out of a dictionary | 17.1 | 8.2 | |
| ...with functions called on 2,048 rows | 17.5 | 8.5 | |
| ...with batches of 65,536 rows | 16.4 | 8.3 | |
| ...with those batches, and scattered values always copied | **13.8** | 8.3 | |
| | | | |
| That last trial again | 12.9 | 6.9 | |
| **Each column reads ahead within its memory, and copies (6d8ecc8)** | 13.2 | 7.4 | 53.3 |
| The trial with its first settings | | | 52.9 |

The losers were switches in a trial build, and were not merged.

Large batches alone gained nothing. A page is about as large as the processor's
second cache, so it must be finished with before the next column's is decompressed, and what is kept
of it must be dense enough to be read in order later. Batches of 65,536 rows would do that, but a
table of 50 columns would not fit a slot. So batches stay at 8,192 rows, and each column decodes
ahead as far as its share of memory allows.

## What is sieved

A sieve is what the filter implies about one column of bytes or text: an equality with a constant,
a list of them, or an event's `topic0`. Those are selective, cannot fail, and are judged once for each
dictionary entry. The filter itself still runs, so a sieve can only save work. A shared scan keeps
the columns that every member sieves, and passes what any member passes. The bundle's block range
became a sieve too.

A page with no passing row is not decompressed. Nor is a dictionary that only nulls would use, which
spares job B the fourth topic's.

A batch now says which positions its rows had. Before, a filtered batch could not be cut, and a split
inside one meant reading again.

## What is left

In job B, decompressing is now half of all CPU time, and nothing else is over 3%. Nearly every page
holds a swap, so none can be skipped. These did not speed it up, on 121 MB of pages and one core:

| zstd 1.6.0 | ms |
|---|---|
| GCC 12, `-O3`, as shipped | 64.2, 65.1 |
| `-O2` | 64.3, 65.3 |
| `-march=x86-64-v3` | 69.0, 67.1 |
| A literals buffer of 128 KiB | 64.1, 64.5 |
| Into 64 buffers in turn, instead of one that stays in the cache | 65.5, 64.9 |
| Clang 14, in a later pair where GCC took 61.0 and 61.8 | 64.6, 64.5 |

Building all Rust for `x86-64-v3` gave 8.43 s for A and 5.56 for B, against 8.26 and 5.58, so the
binary still runs on any x86-64.

## Wrong guesses

- **That skipping 55% of the views would help job A.** It got slower, until values were copied.
  "Never copy" had been a rule of the design since the first day.
- **That zstd suffered from cold output buffers.** It is bound by its own arithmetic.
- **That the `parquet` crate's run decoder was good enough.** Widening levels to bytes and packing
  them again cost as much as finding the values.
- **That wider instructions would help a flat profile of bit operations.** It waits for memory.
