# The figures of 0.6.0 and 0.7.0

These describe the commits that they name. [The manual](../docs/reference/performance.md) has the current figures, and [the benchmarks' page](../bench/README.md) the options.

## On one machine

The peer is a pool of processes on the same 8 cores: Polars for SQL, and the same functions for Python. Nobody tuned on these
functions, but for those of the last two rows. A ratio is the peer's wall time over ours, so more is better. Where there were several runs, each is given, and the median is judged.

| Work | Measured | Goal | |
|---|---|---|---|
| Twelve mixed models, binary | 2.01, 1.98, 1.74 | 2.5 | **Missed** |
| The same on hex text | 2.20, 2.04, 2.31 | 2.5 | **Missed** |
| Twelve decoders, binary | 2.43, 2.76, 2.74 | 3.5 | **Missed** |
| The same on hex text | 3.27, 3.05, 3.04 | 4.5 | **Missed** |
| Their output, against the pool's | At most 9.3% larger | 10% | Met |
| Bytes read by staggered runs | 0.86 to 1.26 times the source, but 1.35 to 1.70 for decoders on hex | 1.3 | **Missed** on one of four |
| Each SQL function alone | Not timed | 1 | Unknown |
| Twelve Python functions with `SOURCE` | 1.54 | 2.5 | **Missed** |
| A row loop rewritten with `SOURCE` | 3.55 at the median of four | 5 | **Missed** |
| An unchanged row loop | 0.74 at the median of four | 0.9 | **Missed** |
| Vectorised Python | 0.40 at the median of eight, and 0.17 at worst | 0.8 and 0.5 | **Missed** |
| Python on an almost empty bundle | 26 to 43 CPU ms, but 70 with DuckDB | 50 ms | **Missed** on one of five |
| What a join to 100,000 tokens adds to a decoder | 138%, on a million logs | 25% | **Missed** |
| Lookups, groups and windows, against DuckDB | 0.09 to 2.16; faster in 3 of 15 queries | 1 | **Missed** |

The figures are of a release build (Rust 1.95) of f5b7d2e7, a little before the last fixes, on a new seed. The machine was virtual, with 32 AMD EPYC cores.
It ran nothing else, but **its host was busy in the first two of the three rounds**, which slowed the engines unevenly. The third was quiet,
and Python and the lookups ran in it.

## Twelve SQL functions at once

```sh
bench/run --seed 9619 --work holdout_mixed holdout_decoders --ways staggered rerun --repeats 1
bench/run --seed 9619 --work dozen --bundles 120 --peers --repeats 1 --baseline OLD_BINARY
```

0.5.0 and 0.6.0 took turns three times, each on a new cluster, with 48 bundles. A row with fewer figures ran fewer times.
Staggered runs and reruns follow a first run, and have no untimed round of their own.

| Work | Engine | Wall s | CPU s | Output MB, at most | Times the source read |
|---|---|---|---|--:|---|
| `holdout_mixed/binary` | 0.6.0 | 4.55, 3.91, 3.52 | 29.5, 28.1, 20.5 | 721 | 1.00, 1.04, 0.99 |
| | 0.6.0, staggered | 4.73, 4.22, 3.44 | 30.2, 28.8, 22.5 | 720 | 1.03, 0.86, 0.88 |
| | 0.6.0, rerun | 4.68 | 29.9 | 722 | 0.94 |
| | `polars` | 9.14, 7.75, 6.14 | 63.1, 56.9, 46.5 | 702 | |
| | `polars-fused` | 7.88 | 51.9 | 703 | |
| | 0.5.0 | 12.57, 19.92, 12.09 | 95.3, 119.3, 89.7 | 698 | 5.58, 5.63, 5.34 |
| `holdout_mixed/hex` | 0.6.0 | 7.01, 7.71, 4.88 | 45.8, 49.0, 34.8 | 761 | 1.11, 1.20, 1.09 |
| | 0.6.0, staggered | 7.59, 6.17, 5.55 | 47.2, 42.5, 36.7 | 754 | 1.12, 0.91, 1.09 |
| | 0.6.0, rerun | 6.44 | 45.3 | 761 | 0.98 |
| | `polars` | 15.41, 15.71, 11.27 | 112.1, 114.1, 86.7 | 696 | |
| | `polars-fused` | 10.72 | 76.3 | 697 | |
| | 0.5.0 | 48.16, 33.98, 22.19 | 261.5, 227.8, 169.6 | 733 | 7.33, 6.10, 5.82 |
| `holdout_decoders/binary` | 0.6.0 | 2.95, 2.60, 1.71 | 17.5, 16.7, 12.2 | 772 | 1.16, 1.15, 1.15 |
| | 0.6.0, staggered | 3.26, 2.70, 2.36 | 18.4, 16.8, 12.7 | 771 | 1.22, 1.26, 1.26 |
| | 0.6.0, rerun | 2.81 | 17.3 | 771 | 1.12 |
| | `polars` | 7.18, 7.17, 4.69 | 53.2, 53.2, 36.4 | 774 | |
| | `polars-fused` | 4.46 | 31.3 | 779 | |
| | 0.5.0 | 2.96, 4.22, 3.99 | 20.3, 27.4, 21.5 | 775 | 2.88, 2.13, 3.28 |
| `holdout_decoders/hex` | 0.6.0 | 3.25, 3.78, 2.84 | 23.9, 24.8, 21.0 | 780 | 1.16, 1.03, 1.17 |
| | 0.6.0, staggered | 4.10, 3.82, 3.15 | 27.1, 22.8, 18.1 | 782 | 1.53, 1.70, 1.35 |
| | 0.6.0, rerun | 3.50 | 24.0 | 780 | 1.16 |
| | `polars` | 10.64, 11.53, 8.62 | 82.7, 88.7, 67.7 | 772 | |
| | `polars-fused` | 6.49 | 46.5 | 777 | |
| | 0.5.0 | 9.62, 8.83, 5.72 | 59.9, 58.1, 42.7 | 782 | 2.76, 2.76, 2.58 |

| Times as fast as | Mixed, binary | Mixed, hex | Decoders, binary | Decoders, hex |
|---|---|---|---|---|
| 0.5.0 | 2.76, 5.09, 3.43 | 6.87, 4.41, 4.55 | 1.00, 1.62, 2.33 | 2.96, 2.34, 2.01 |
| `polars-fused` | 1.73 | 1.53 | 1.51 | 2.00 |

The mixed dozen's untimed round, on newly imported sources, is slower: 5.3, 6.4 and 4.5 s on binary, and 10.1, 10.0 and 7.3 s on hex.

[The baseline](baseline.md), 4c9dbe8, lacks `to_uint256`, which the held-out decoders need. So it ran `dozen`: 7.50 s and 54.4 CPU s,
against 4.85 and 35.3 for 0.6.0, which is 1.55 times as fast. That is **one pair**, from the third round. In the first two rounds, this
comparison was stopped without a result at its limit of 120 s, set-up and checks included.

Shared scans help the twelve. `REBUNDLE_SCHEDULER__SHARE_SCANS=false` turns them off.

## Python

```sh
bench/run --seed 9619 --bundles 16 --peers polars --repeats 1 --work holdout_python_source/binary \
    'holdout_python_source/binary/each:loop_*' holdout_python/binary/each
bench/run --seed 9619 --bundles 400 --mean-rows 30 --peers --repeats 1 --work holdout_python/binary/each
```

A bundle has about 18 MB of logs. Our times include the check at submit. Each figure is **one run**.

| Function | Wall s (CPU s) | The pool | Ratio |
|---|--:|--:|--:|
| Twelve with `SOURCE`, at once | 6.28 (33.6) | 9.68 (70.2) | 1.54 |
| `loop_allowances` with `SOURCE` | 0.45 (2.08) | 3.79 (22.1) | 8.42 |
| `loop_batch_items` with `SOURCE` | 0.44 (1.68) | 0.77 (3.94) | 1.75 |
| `loop_liquidity` with `SOURCE` | 0.62 (3.02) | 2.14 (14.3) | 3.45 |
| `loop_orders` with `SOURCE` | 0.43 (1.61) | 1.57 (9.56) | 3.65 |
| `loop_allowances` | 3.92 (26.0) | 3.38 (20.7) | 0.86 |
| `loop_batch_items` | 1.25 (6.23) | 0.72 (3.92) | 0.58 |
| `loop_liquidity` | 2.84 (15.5) | 2.04 (12.8) | 0.72 |
| `loop_orders` | 2.70 (15.5) | 2.07 (11.4) | 0.77 |
| `batch_arrow_shapes` | 0.48 (2.64) | 0.37 (2.14) | 0.77 |
| `batch_arrow_wraps` | 0.54 (2.71) | 0.28 (1.81) | 0.52 |
| `batch_duckdb_reserves` | 0.94 (4.32) | 0.28 (1.85) | 0.30 |
| `batch_duckdb_revocations` | 1.17 (5.59) | 0.36 (2.51) | 0.31 |
| `batch_pandas_dollars` | 1.90 (6.45) | 0.60 (3.87) | 0.32 |
| `batch_pandas_transactions` | 1.72 (6.60) | 0.30 (1.98) | 0.17 |
| `batch_polars_holders` | 0.86 (4.45) | 0.55 (3.24) | 0.64 |
| `batch_polars_swaps` | 0.85 (4.31) | 0.42 (2.71) | 0.49 |

Five of these also ran on bundles of 30 logs. Such a bundle takes 26 CPU ms with `batch_arrow_wraps`, 32 with `loop_allowances`, 36 with
`batch_polars_swaps`, 43 with `batch_pandas_dollars` and 70 with `batch_duckdb_reserves`.

## Lookups, groups and windows across bundles

```sh
TMPDIR=/dev/shm REBUNDLE_WORKER__SCRATCH=/var/tmp bench/run totals --seed 9619 --bundles 20 --repeats 1
```

This times a whole run of [each query](../bench/totals_cases.py) against one DuckDB 2.0 query, on the same four cores, and compares their rows.
DuckDB reads local files and has no memory limit. There are no faults, and no untimed round. These are seconds, with CPU seconds in brackets. Each is **one run**.

| Query | 1 million rows | DuckDB | Ratio |
|---|--:|--:|--:|
| `decoder` | 0.24 (0.47) | 0.44 (1.63) | 1.83 |
| `decoder_tokens` | 0.57 (1.62) | 0.73 (2.61) | 1.28 |
| `tokens` | 0.35 (0.80) | 0.13 (0.36) | 0.37 |
| `pools` | 0.27 (0.64) | 0.05 (0.13) | 0.19 |
| `minute_price` | 1.17 (2.88) | 0.11 (0.33) | 0.09 |
| `last_price` | 1.12 (2.85) | 0.42 (1.57) | 0.37 |
| `unnest` | 0.25 (0.54) | 0.54 (1.95) | 2.16 |
| `max_by` | 0.18 (0.37) | 0.17 (0.56) | 0.94 |
| `daily` | 0.17 (0.26) | 0.04 (0.10) | 0.24 |
| `distinct` | 0.28 (0.56) | 0.09 (0.32) | 0.32 |
| `many_keys` | 0.75 (0.47) | 0.17 (0.37) | 0.23 |
| `first_seen` | 0.32 (0.65) | 0.28 (0.81) | 0.88 |
| `balances` | 0.70 (1.68) | 0.40 (1.42) | 0.57 |
| `lag` | 0.47 (1.01) | 0.21 (0.74) | 0.45 |
| `one_key` | 0.39 (0.72) | 0.14 (0.42) | 0.36 |

Fixed costs weigh heavily at this size. Ten million rows have only [rough, earlier figures](older-figures.md#totals-before-tuning).

## 0.7.0 against 0.6.0

Imports and appends are slower. Nothing else here is slower beyond the ranges, but these are too wide to rule out a cost, above all for Python.

| Work | Bundles | 0.6.0, s | 0.7.0, s | Times as long |
|---|--:|--:|--:|--:|
| Twelve mixed models | 8 | 1.70 (1.39 to 1.94) | 1.52 (1.38 to 1.95) | 0.89 |
| | 32 | 3.73 (3.56 to 3.94) | 3.44 (3.18 to 4.45) | 0.92 |
| Twelve decoders | 8 | 1.13 (0.71 to 1.15) | 0.62 (0.62 to 0.65) | **0.55** |
| | 32 | 1.31 (1.24 to 1.37) | 1.59 (1.35 to 2.10) | 1.21 |
| Twelve Python functions with `SOURCE` | 2 | 3.86 (3.42 to 4.16) | 4.03 (3.70 to 5.20) | 1.04 |
| | 8 | 5.27 (5.20 to 5.72) | 6.87 (4.54 to 7.39) | 1.30 |
| Fifteen lookups, groups and windows, in sum | 10 | 5.16 (4.87 to 5.18) | 4.94 (4.79 to 5.43) | 0.96 |
| | 60 | 16.66 (16.61 to 17.24) | 17.20 (16.23 to 18.08) | 1.03 |
| An import | 20 | 0.79 (0.74 to 0.79) | 0.98 (0.91 to 0.98) | **1.24** |
| | 200 | 6.46 (6.18 to 6.48) | 8.09 (7.59 to 8.56) | **1.25** |
| A filter, a join and a total, in sum | 20 | 0.48 (0.46 to 0.51) | 0.49 (0.49 to 0.54) | 1.02 |
| | 200 | 1.86 (1.76 to 1.96) | 1.82 (1.58 to 2.03) | 0.98 |
| An append of seven bundles | 20 | 0.40 (0.39 to 0.42) | 0.52 (0.48 to 0.55) | **1.30** |
| | 200 | 0.39 (0.39 to 0.39) | 0.44 (0.43 to 0.52) | **1.13** |
| The refresh after it | 20 | 0.47 (0.43 to 0.47) | 0.45 (0.45 to 0.52) | 0.96 |
| | 200 | 0.64 (0.57 to 0.69) | 0.63 (0.62 to 0.71) | 0.98 |

These are medians and ranges of wall time. A ratio is bold where the ranges do not overlap. Release builds of 15eb7c7e and f8560851 took turns
three times, with no peer and no untimed round, on an idle virtual machine with 32 AMD EPYC cores and a shared host. The fifteen queries had 4 cores,
and the rest 8. Every answer was checked. [The journal](cost-of-0.7.0.md) has each run. With `N` bundles:

```sh
bench/run --seed 41873 --bundles N --peers --ways --repeats 1 --warm-ups 0 --work holdout_mixed/binary holdout_decoders/binary
bench/run --seed 41873 --bundles N --peers --ways --repeats 1 --warm-ups 0 --work holdout_python_source/binary
TMPDIR=/dev/shm REBUNDLE_WORKER__SCRATCH=/var/tmp bench/run totals --seed 41873 --bundles N --repeats 1
bench/run daily --seed 41873 --bundles N   # an import, three runs, an append and a refresh
```

## On real machines

Twelve [mixed models](../bench/README.md#sets-of-functions) are rerun at once on 800 slots, at 100 MB a bundle and ten bundles a slot. Each figure is one run,
of a release build of f5b7d2e7, just before 0.6.0. [Twelve reruns of small bundles](#twelve-reruns-at-once), at the end, has its own build and hardware.

| Aim | Result |
|---|---|
| No stalls | **Missed**: [two runs stalled](#stalls) on one slow store machine, which was replaced before the timed one |
| 90% of the store's ceiling | **Missed**: 59%. Scaling from 104 slots was not measured |
| The last 5% of bundles in under 10% of the time | Met, with 5% |
| A small run under 5 s meanwhile | **Missed**: 5.5 to 25 s |
| Right rows | None wrong of the rerun's 96,000 bundles and the small runs' 80 |
| Right rows when machines fail | **Not shown** for this build: that rerun [crashed the catalogs](scale.md#a-rerun-crashed-both-catalogs) as it began. The cause is fixed, but the run was not repeated |

The journal has [earlier builds' figures](scale.md#from-builds-before-060), which include decoders and failing machines.

## Hardware and data

There were 100 workers of 8 cores and 8 slots, and MinIO on 150 machines of 4 cores. Each scheduler and catalog had 4 cores and a standby, and the state
was in `rebundle store`. All are AMD EPYC virtual machines with 4 GiB a core, and their speeds can differ by a factor of two. Some store machines lost half of
their CPU time to their hosts. **Traffic goes through tunnels** that use the machines' cores, with a round trip of 3 ms or more. Nothing used TLS.

MinIO 2025-01-20 ran with sets of two machines, no parity and `--no-compat`. A store with redundancy would need more machines. Its ceiling was 21.4 GB/s:
what curl moves in 10 s, in objects of 16 MiB without checksums, with two PUTs for each GET and 32 streams on each worker. After that was measured,
the slow machine's drive was moved to a worker's machine, and the store's `net.ipv4.tcp_mem` was raised fivefold.

The models, which have been tuned on, read four tables of 8,000 bundles and 803 GB in all. Functions with a bug had left a fiftieth of the rows in
over 99% of each table's bundles. The standard faults are on: 2% each of the catalog's replies dropped, delayed and duplicated, and 350 requests a minute.

## The rerun

| | |
|---|--:|
| From the first submit until the slowest command has returned | 90.5 s |
| Until 95% were committed | 86.0 s |
| Read; written | 716 GB; 421 GB |
| Both together | 12.6 GB/s |
| Busy slots, on average | 588 of 800 |
| Slot time redone | 0.04% |
| Longest that a bundle was unresolved | 29 s |
| Four runs of 20 bundles meanwhile | 25.0, 15.3, 8.1 and 5.5 s |

Every bundle's row count and a hash of all its values were compared with what Polars computes.

**Commits fall behind.** All slots are busy for the first 30 s. Later they wait at times for a backlog of up to 35,000 bundles, and half of all
bundles are committed in the last 21 s.

A small run waits behind the others' requests at the store. Meanwhile curl took 0.5 s at the median to upload 8 MiB, and 9.5 s at worst.

**Extrapolated, not measured:** at this rate, 42,000 bundles take 8 minutes.

## Before the first run

**Importing the four tables in place took 495 s**, nearly all of it on one worker for each table. For the last five minutes, other data was being generated and
imported too. That other import, of the decoders' 8,000 files of logs, was stopped unfinished after 445 s, so the decoders did not run.

One model joins by a hash alone, so its first submit waits for a check of those hashes. On the overloaded store, it ended without a run after about 270 s.
The next found the hashes indexed, and waited about 70 s. The rerun's time includes neither.

## Stalls

Both untimed runs of the functions with a bug passed 99% in about two minutes, and then nearly stood still for over a minute, until they were cancelled.
All 800 slots were busy with the last bundles, and one slow store machine was overwhelmed. [Transfers are now budgeted](../docs/concepts/scheduling.md#when-the-store-or-the-catalog-is-the-limit), which has not been tried on real machines.

## Commands

Start a cluster as in [operations](../docs/guides/deploy.md), with `catalog.testing = true`, and one name for all of the store's addresses. Every machine needs
Python 3.11 with Polars, pyarrow, numpy and psutil, curl and `rebundle` on its `PATH`, and the operator's file in `REBUNDLE_CLUSTER`.

```sh
scale="python3 bench/scale/main.py"
chain="--set mixed --prefix eth --seed 20533 --first-block 18000000 --bundles 8000 --mean-rows 430000"
first=bench/mixed/token_transfers.sql        # the small runs' function
dozen="$first $(ls bench/mixed/*.sql | grep -v $first) --namespace eth"

$scale ceiling --streams 32 --seconds 10     # on all workers at once; add up, and delete ceiling/
$scale generate $chain --part $I/$N          # on each machine I of N

for table in logs transactions traces blocks; do     # on one
  rebundle import eth.$table s3://$BUCKET/eth/$table &
done; wait
rebundle faults --drop-reply 0.02 --delay-reply 0.02 --duplicate-reply 0.02 --requests-per-minute 350
$scale run full $dozen --with-bug
$scale run full $dozen --small 18025000:18045000
$scale list full $dozen

$scale check full $chain --part $I/$N        # on each; the counts add up to the run's
```

Generating the largest bundle takes 10 GB of memory.

For the [dozen decoders](../bench/README.md#method), the chain is `--seed 20533 --bundles 8000 --mean-rows 1260000`, and the functions are `examples/erc20_transfers.sql`,
`examples/uniswap_v3_swaps.sql` and `bench/dozen/*.sql`. Import `chain` as `logs`. Checking then needs `corvid-check`, and 9 GB of `TMPDIR` for a hot shard.

## Twelve reruns at once

Twelve analysts each rerun a table of 42,000 small bundles, while another user keeps starting runs of 20 bundles.

| | One run | Aim |
|---|--:|---|
| Until all are settled, s | 209 | |
| Bundles settled a second | 2,417 | 2,600: **missed** |
| Slowest submit, s | 2.0 | Under 3: met |
| Until every rerun has made a commit, s | 6.4 | |
| The slowest of the other user's 23 runs, s | 5.7 | Under 5: **missed** |
| Peak memory of the catalog; of the scheduler, MiB | 1,222; 401 | |
| Wrong bundles, of 504,000 | 0 | None: met |

The other user's run took 2.0 s on the idle cluster. The journal has [0.5.0's figures](large-tables.md#against-050), and
[what the catalog's limit allows](reruns.md#roofline).

This is a release build of 5ad26473, just before 0.6.0, on one virtual machine with 32 AMD EPYC cores and 128 GiB. A compiler ran beside its first seconds.
Eight workers have eight slots each. The stand-in store is on a RAM disk and answers 25 ms late, and the standard faults are on.
The chain is generated with a mean of 60 logs a bundle.

Each table is first written by a decoder that loses every seventh block. Afterwards every bundle's row count and checksum are compared
with the chain's.

```sh
bench/load reruns --seed 880417 --bundles 42000    # --binary PATH measures another build
```
