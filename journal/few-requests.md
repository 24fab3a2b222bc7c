# Few requests for a bundle

## The problem

MinIO reads whole stripes of 1 MiB, even for one byte. The twelve mixed models took 31 requests for a bundle, and their stripes were 1.62 times the bytes that they asked for.

- Ranges were joined only across 128 KiB, and up to 4 MiB.
- The scan that counts the blocks fetched their column, and the scan of the rows fetched it again.
- A row group that was a little too large to hold had all its columns read in windows.

## What a request costs MinIO

Four servers of release 2025-01-20, with one of parity. Each row is the mean of 100 requests on a busy machine.

| Range | MiB that the answering server read | CPU ms of all four |
|---|--:|--:|
| The first byte | 1.0 | 9.6 |
| A byte of the last stripe, which has a third of a MiB | 0.3 | 11.0 |
| 0 to 1 MiB, less one byte | 1.0 | 11.3 |
| **0 to 1 MiB** | **2.0** | 12.6 |
| 0.5 to 1.5 MiB | 2.0 | 12.4 |
| 1 to 9 MiB | 9.0 | 20.7 |

So a request that ends at a stripe's border reads the next stripe too. Wherever a range is cut, the cut costs one stripe. In CPU, a request costs as much as several MiB.

## The design

1. **Whole chunks are joined** across gaps of up to 1 MiB, in requests of up to 8 MiB, or a quarter more than the longest chunk. Gaps of over 128 KiB may add an eighth to the bytes, and never push a row group into windows.
2. **The scan of the block column follows the other.** It waits until that has made its requests, and takes its bytes from them. The leader lets it go as soon as it has to wait for memory itself, so neither can hold up the other. Nothing is kept alive for it.
3. **In a row group that does not fit, the shortest columns are still held whole,** while the others keep a third of their bytes in memory.
4. **The cache asks for a file's last byte** to check its ETag, since the last stripe is the shortest.
5. **The cache also writes what a scan still holds.** It dropped writes once 16 MiB were waiting, and longer requests got there sooner. Up to 48 MiB may now wait, but those past 16 keep no bytes alive.

## Figures

The twelve mixed models on one slot, over twelve bundles with a mean of 55 MB. A proxy counted the requests for sources. MinIO had four drives, and its own count includes about 380 MB of output.

| | Requests a bundle | MB asked for | Their stripes, MB | MB that MinIO read |
|---|--:|--:|--:|--:|
| Before | 31.4 | 503 | 816 | 1,195 |
| With aligned requests (below) | 24.0 | 503 | 621 | 1,113 |
| **The design** | 19.8 | 503 | 682 | 1,061 |

The first three changes were not measured apart. From the footers, joining across wide gaps saves 2.1 requests a bundle. The block column had taken one for each of the three large files.

| A rerun from the worker's cache | Requests a bundle | MB fetched | Their stripes, MB |
|---|--:|--:|--:|
| Before | 7.2 | 1 | 78 |
| Without the fifth change | 4.8 | 65 | 86 |
| **With it** | 4.2 | 2 | 19 |

| A model alone, before and after | Requests a bundle | MB asked for | Their stripes, MB |
|---|--:|--:|--:|
| `gas_guzzlers` | 6.4, 5.5 | 18, 18 | 73, 62 |
| `gas_fees` | 6.2, 4.2 | 92, 95 | 143, 121 |
| `tx_activity` | 9.8, 7.6 | 81, 81 | 174, 145 |
| `closing_liquidity` | 6.2, 3.5 | 131, 133 | 199, 164 |
| `token_calls`, whose second run had a split | 7.0, 4.7 | 167, 182 | 232, 223 |

**The cost.** Fewer requests use fewer connections. At 8 MB/s a connection, one slot took 41 s for those bundles and a hot one, against 36 before. That is one run each, on a busy machine.
Its high-water mark was 432 MiB, against 440.

## Hot bundles

One of 1.1 GB has 795 MB of the twelve models' columns, in row groups of a million rows. Those are read in windows, so it still takes 822 requests (897 before), and their stripes are 2.1 times its bytes.

| | Read, over those columns |
|---|--:|
| Whole | 1.00 |
| In four pieces, with filters | 1.11 |
| In four pieces, without | 1.40 |
| In nine, of which some were split off running tasks, with filters | 1.47 |

So each cut costs about 30 MB. Footers, filters and the block column are little of that. Each of some 25 columns is read on both sides of the cut: a page, its dictionary, and the rest of
the windows of 512 KiB that have checksums. A chunk under 1 MiB is read whole. Without a filter nothing says where pages start, so a piece reads its first row groups from their start, and a cut costs 105 MB.
A split also throws away what its task had fetched ahead.

## Not chosen

| Option | Why not |
|---|---|
| End requests at stripes' borders, and check each window as it streams by | Built first, and it is in the history. By the ranges it had the fewest stripes, 1.24 times its bytes and 1.47 on a hot bundle. But MinIO read more than with the design above, for the reason in the first table |
| Fill every gap of up to 1 MiB | Computed from the footers: 13.0 requests for 13.4. But a function of a few small columns could fetch three times its bytes |
| Keep the block column for the second scan | It lies among the other columns, so its stripe would still be read twice |
| Longer windows for hot bundles | They need memory, which is what those tasks lack. Starting the next row group later would allow half as much again, and save an estimated 2% of the main job's traffic. Not built |
| A checksum for each page in the filter, so that a piece needs no whole windows | It might halve what a cut costs, which is under 1% of the main job's reads. Not built |

**Wrong guess:** that aligned requests read no stripe twice. The proxy's count of stripes agreed, and only MinIO's own count of bytes showed it.
