# The baseline

The tag `baseline` is commit 4c9dbe8, the first at which the main job worked from end to end: import
a chain, run a decoder on a cluster, and settle every commit. It is no straw man. It already had the
page-level Parquet reader and writer, shared scans and the splitting of hot bundles, whose gains are
in [parquet-path.md](parquet-path.md) and [slot-speed.md](slot-speed.md).

These are medians of three runs on 8 cores, in turn with 4c55218, on 35.2 million logs.
The machine was loaded, and [speed.md](speed.md#replaced-figures) has the reason to doubt them.
[docs/reference/performance.md](../docs/reference/performance.md) has the method and the current ratios.

| Work | Wall s | CPU s | Output MB | Read MB | Times as fast as Polars | 4c55218 is this many times as fast |
|---|---|---|---|---|---|---|
| The dozen | 8.50 | 55.0 | 4,179 | 3,658 | 2.07 | 1.29 (pairs from 1.07 to 1.29) |
| A | 2.48 | 13.4 | 884 | 2,098 | 2.03 | 1.11 (0.77 to 1.22) |
| B | 1.88 | 9.7 | 242 | 2,087 | 1.34 | 1.12 (0.90 to 1.25) |

The differences on A and B are within the noise. The dozen was faster in all three pairs. The likely
cause is that the writer now looks up dictionary values in bulk (a65ed23), but that was not isolated.
Job C and the small bundle were not timed on the baseline.

To time it again:

```sh
git worktree add ../baseline baseline
cargo build --release --manifest-path ../baseline/Cargo.toml --package rebundle
bench/run --baseline ../baseline/target/release/rebundle
```
