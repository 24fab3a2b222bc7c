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

## Figures

The twelve mixed models on one slot, over twelve bundles with a mean of 55 MB. A proxy counted the requests for sources. MinIO had four drives, and its own count includes about 380 MB of output.

| | Requests a bundle | MB asked for | Their stripes, MB | MB that MinIO read |
|---|--:|--:|--:|--:|
| Before | 31.4 | 503 | 816 | 1,195 |
| With aligned requests (below) | 24.0 | 503 | 621 | 1,113 |
| **The design** | 19.8 | 503 | 682 | 1,061 |

## Not chosen

| Option | Why not |
|---|---|
| End requests at stripes' borders, and check each window as it streams by | Built first, and it is in the history. By the ranges it had the fewest stripes, 1.24 times its bytes and 1.47 on a hot bundle. But MinIO read more than with the design above, for the reason in the first table |
| Fill every gap of up to 1 MiB | Computed from the footers: 13.0 requests for 13.4. But a function of a few small columns could fetch three times its bytes |
| Keep the block column for the second scan | It lies among the other columns, so its stripe would still be read twice |
| Longer windows for hot bundles | They need memory, which is what those tasks lack. Starting the next row group later would allow half as much again, and save an estimated 2% of the main job's traffic. Not built |

**Wrong guess:** that aligned requests read no stripe twice. The proxy's count of stripes agreed, and only MinIO's own count of bytes showed it.
