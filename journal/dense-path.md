# Routing in the scan, and dense columns

## The problem

At aba2809 the dozen was 2.5 times as fast as Polars, and only 1.1 times `baseline`. Its profile was flat by symbol. A prototype with hand-written plans and `unsafe` throughout did the same work in a quarter of the CPU time, and showed one cause: the scan ORed the twelve filters, so that it saved nothing, and then twelve functions and twelve writers each walked Arrow views into the source's pages.

This entry has the reader and the SQL. [The writer](dense-writer.md), [the slot's I/O](distant-store.md) and [re-reads](sharing-scans.md) have their own.

[Every scan is now a route](routes.md).

**The aim of 6 times Polars is not met.** [The current figures](../docs/reference/performance.md) are about half way there.

## The design

1. Each scan of a plan gives *predicates* on single columns: an event's `topic0`, `=`, `IN`. They are evaluated on a dictionary's entries, eight to a byte, and rows are judged by their codes. Inputs with equal predicates share a *route*.
2. Each page is decompressed once, and each route's values are copied end to end into a `Binary` or `Utf8` array (`columnar/src/read/gather.rs`). All routes stop at one position, so splits and checkpoints are as they were.
3. `engine/src/sql/lower.rs` lowers DataFusion's own expressions. Decoding functions read dense arrays and give `FixedSizeBinary`. Any other expression gets a cast back to the views that it was planned for, so nothing has to be lowered to be right.
4. `UNION ALL` is one route for each arm.

The reader gained no `unsafe`. Two seeded tests hold the new path to the general one: routes against a plain scan and a filter, with odd widths and flipped bits; and lowered plans against DataFusion's operators on views, with spoilt logs in binary and in hex. Generated queries compare both with DuckDB.

| Option | For | Against |
|---|---|---|
| Routing alone, with views | No lowering | The prototype's hybrid gained a fifth |
| The scan reads fields itself (`column, offset, width`), as the prototype does | One copy fewer | Only static fields of binary logs. Hex text, dynamic types and `CASE` would stay on the old path, and those are what analysts write. Not built |
| **Dense arrays for each route, and lowered calls** | Serves every row-wise plan | A field is copied twice: page to route, and route to field |

## Each change alone

One build with temporary switches, on 4 cores of an 8-core virtual machine, with the store on the others. Figures are the worker's CPU seconds in two runs after a warm-up. It was an optimised development build, and rows were not checked. **The machine was noisy:** the dozen as it is took 22.5 and 26.3 s at the start of the sitting, and 20.3 and 21.3 s at its end. Only the rows in bold stand clear of that.

| Taken away | The dozen, 23 million logs | Realistic on LZ4, 4 million | Realistic on hex |
|---|---|---|---|
| Nothing | 22.5, 26.3, 20.3, 21.3 | 6.9, 6.5, 6.1, 6.4 | 8.8, 9.3 |
| **All lowering: routes of views, and unions on operators** | **29.7, 30.0** | **9.5, 8.5** | **14.8, 15.2** |
| Reading fields through the selection (bdf1ed9) | 23.1, 25.0 | | |
| Hex and digits without views | | 6.4, 7.1 | |
| Comparing dense bytes in place | | 6.2, 6.9 | |
| Not testing `topic0` again | | 7.2, 7.1 | |
| Parsing hex text once for all fields | | | 9.7, 9.7 |
| **Changed** | | | |
| 16,384 rows at a time, not up to 65,536 | 24.2, 24.0 | | |
| Twice the scan's memory | 26.1, 25.1 | | |

Routing was not timed without the rest. By profile, doubles fell from 7.3% of the dozen to 0.5% with AVX-512 and 1.3% with AVX2, and following the lengths of an uneven page fell from 3.5% of the realistic dozen to 1.9% with a prefetch.

## How near the floor

A release build of db1f8b8 took 52.1 CPU seconds for the dozen's 60 million logs, on 8 quiet cores with AVX2 only. That is 870 ns a row, against the floor of about 220 that was measured beside the prototype on a newer processor. The shares below are from stacks of a development build a little earlier, scaled to that total; the digest's is from the release build.

| Stage | ns a row | Prototype | Floor | What is left |
|---|--:|--:|--:|---|
| Decompressing | 110 | 124 | 123 | It includes 47% of re-reads, so this machine's zstd is quicker than the floor's |
| Decoding pages and gathering | 120 | 80 | 0 | Integers go through the `parquet` crate and `take`. Codes are unpacked one at a time |
| Filtering, matching and fields | 140 | 15 | 0 | Look-alikes make a broad decoder copy its pass-through columns again. A route's arrays are 8 MB, so each pass over them leaves the second-level cache |
| The writer | 260 | 115 | 9 | Dictionary lookups are a third |
| The digest of rows | 30 | | | It is new |
| HTTP and the kernel | 110 | 77 | 83 | |
| Planning, the task runner and the control plane | 100 | | | |

## The gain did not carry over to the held-out decoders

They were timed once the work was over, at f8bdc94, on 8 quiet cores. Each figure is a median of three runs.

| Set | Times Polars' speed | Times aba2809's |
|---|--:|--:|
| The dozen | 3.38 | 1.47 |
| Realistic, lz4 and hex | 2.25 and 2.46 | 1.60 and 1.53 |
| Held out, lz4 and hex | 1.01 and 1.14 | 0.87 and 1.04 |

On lz4 the held-out set took 28.5 CPU seconds against aba2809's 23.9, though it read less. The cause is not known, as it
was not profiled. A guess is that plans which cannot be lowered pay for routing, digests and checksums and gain nothing.
A profile comes first, and after it a new held-out set, since this one will then have been tuned on.

## Wrong guesses

- I expected views to be cheap once their values lay in order, and nearly stopped at routing. Lowering is worth a quarter on the dozen and 40% on hex.
- I expected the size of a window to matter, since 32,768 rows do not fit the cache. Neither half nor double showed.
- A alone barely moved against aba2809 in the first quiet timing (1.02 times). A third of it is zstd, and in the same round it gained a digest, checksums and wasted read-ahead.
- A profile that showed every stack ending in its leaf was not the program's fault: `perf` cannot unwind what `lld` links unless it is given `--no-rosegment`.

## Not tried

- Carrying a source dictionary's codes to the writer, and making hex once for each entry.
- A predicate on the number of topics. ERC-721's `Transfer` now takes ERC-20's route, twelve times its own size, which is probably why `nft_transfers` is slower than Polars alone.
- `unnest` as a step of a pipeline. Such plans get their predicates, but run on operators and views.
- Sharing matches, fields or encoded chunks between decoders. That gain needs decoders to overlap; the only such gain today is the shared route of the dozen's three `Transfer` decoders, which was not timed alone.
- Link-time optimisation.

## 500 columns

A stock decoder holds its column's dictionary and one page. With pyarrow's defaults that is 2 MB a column, so `select *` over 500 ran out of a slot. Reading windows of rows with fresh decoders would fetch each chunk again for every window. Instead a row group whose open pages would take twice the scan's memory is decoded four columns at a time to scratch disk, and read back in step. Every task of a split bundle decodes such a row group whole.
