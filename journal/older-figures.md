# Older figures

These stood in the manual, and describe the commits that they name. The data path, the store client, the
scheduler's tail and takeover have changed since most were taken. `docs/reference/performance.md` has the commands that take them again.

## While 0.6.0 was built

The pool's wall time over ours, for twelve functions at once.

| Set | Form | Times as fast, in each pair | Goal |
|---|---|---|--:|
| Mixed, held out | Binary | 1.88, 1.77, 1.86 | 2.5 |
| | Hex | 2.21, 2.53, 2.05 | 2.5 |
| Decoders, held out | Binary | 2.20, 2.32, 2.75 | 3.5 |
| Python with `SOURCE`, held out | Binary | 1.49, 1.25, 1.34 | 2.5 |
| Mixed, tuned on | Binary | 2.04, 1.51, 1.95 | 2.5 |
| | Hex | 2.11, 2.03, 2.03 | 2.5 |
| Varied decoders, tuned on | Binary | 2.44, 2.05, 1.56 | 3.5 |

```sh
bench/run --seed 7411 --work holdout_mixed/binary holdout_mixed/hex holdout_decoders/binary --peers polars --ways --repeats 1
bench/run --seed 4101 --work mixed/binary mixed/hex varied/binary --peers polars --ways --repeats 1
bench/run --seed 6307 --work holdout_python_source/binary --peers polars --bundles 16
```

For SQL, release builds (Rust 1.95) ran three times each, on 48 bundles. The held-out sets ran on 58b8ee11. The others ran on
the earlier ccd92b01, in turn with 0.5.0. Python ran on an incremental release build of 6c214883, and not against 0.5.0.
The machines were virtual, with 32 AMD EPYC cores. They ran nothing else, but their hosts were often busy.

| Work | Engine | Wall s | CPU s | Output MB | Times the source read |
|---|---|---|---|--:|---|
| `holdout_mixed/binary` | 0.6.0 | 3.14, 3.48, 3.90 | 22.9, 21.5, 24.7 | 768 | 0.96, 0.87, 1.10 |
| | `polars` | 5.89, 6.17, 7.25 | 44.9, 47.0, 54.1 | 749 | |
| `holdout_mixed/hex` | 0.6.0 | 4.78, 4.46, 5.39 | 35.1, 33.9, 39.0 | 815 | 0.98, 0.98, 0.99 |
| | `polars` | 10.58, 11.27, 11.03 | 81.8, 87.6, 85.2 | 743 | |
| `holdout_decoders/binary` | 0.6.0 | 2.34, 2.12, 1.95 | 13.2, 11.8, 13.3 | 822 | 1.03, 1.09, 1.03 |
| | `polars` | 5.15, 4.92, 5.36 | 40.2, 38.4, 41.8 | 829 | |
| `holdout_python_source/binary` | 0.6.0 | 7.56, 8.19, 8.05 | 53.4 at the median | 138 | 2.11 |
| | The pool | 11.29, 10.21, 10.79 | 72.8 at the median | 145 | |
| `mixed/binary` | 0.6.0 | 6.00, 6.23, 4.40 | 43.5, 42.5, 32.8 | 2,128 | 1.18, 1.22, 0.92 |
| | `polars` | 12.25, 9.41, 8.57 | 90.8, 72.0, 65.8 | 2,027 | |
| | 0.5.0 | 14.59, 11.98, 11.65 | 108.8, 87.6, 89.2 | 1,998 | 4.47, 4.34, 4.20 |
| `mixed/hex` | 0.6.0 | 9.85, 6.60, 6.71 | 74.9, 49.6, 50.3 | 2,208 | 0.81, 1.01, 1.07 |
| | `polars` | 20.74, 13.40, 13.60 | 156.8, 103.8, 105.0 | 2,012 | |
| | 0.5.0 | 32.71, 25.44, 24.57 | 243.9, 198.1, 191.2 | 2,070 | 4.62, 4.70, 4.60 |
| `varied/binary` | 0.6.0 | 2.50, 2.12, 2.73 | 17.9, 13.5, 13.2 | 516 | 1.49, 1.37, 1.35 |
| | `polars` | 6.11, 4.35, 4.27 | 45.6, 33.5, 32.9 | 502 | |
| | 0.5.0 | 5.19, 4.04, 4.02 | 36.3, 28.7, 29.6 | 501 | 4.62, 4.92, 4.59 |

The untimed first round of the held-out mixed dozen, on newly imported sources, is only about as fast as the pool: 6.0 to 6.8 s on
binary, and 9.5 to 11.8 s on hex. The journal has [those sets against 0.5.0](#the-held-out-sets-against-050).

## A group by a hash, in 0.3.0

[`by_hash`](../bench/kinds/by_hash.sql) groups by a hash alone, so its first submit [has every hash read](../docs/reference/sql.md#across-blocks). These are its
seconds from submit to done on 9.8 million logs, from [0.3.0's runs](#releases-030-and-050):

| Engine | Near store | With 30 ms |
|---|---|---|
| 0.3.0 | 1.58, 1.62, 1.71 | 3.33, 3.33, 3.53 |
| 0.2.0 | 1.26, 1.03, 0.89 | 1.55, 1.29, 1.35 |
| DuckDB | 0.54, 0.59, 0.50 | |

In 0.3.0 that check ran on one core, at each submit. The other kinds and the commands have only
[older figures](#kinds-of-function-and-commands).

## Totals before tuning

`bench/run totals` times a whole run against one DuckDB query, on the same four cores, and compares their rows. **DuckDB is faster in every case.**
It reads local files and has no memory limit. The store has other cores, and there are no faults. These are seconds, with CPU seconds in brackets: medians of three
runs for the small table, and one run for the large. The machine's load was 60 to 96 on 32 cores, so wall times are rough.

| Query | 1 million rows | DuckDB | 10 million rows | DuckDB |
|---|--:|--:|--:|--:|
| `daily` | 0.24 (0.23) | 0.04 (0.09) | 0.53 (0.95) | 0.24 (0.65) |
| `distinct` | 0.37 (0.56) | 0.13 (0.31) | 3.28 (4.88) | 1.22 (3.46) |
| `many_keys` | 0.87 (0.46) | 0.20 (0.36) | 1.89 (4.42) | 1.62 (3.91) |
| `first_seen` | 1.03 (1.16) | 0.77 (0.85) | 3.59 (7.24) | 2.32 (8.50) |
| `balances` | 4.41 (4.24) | 1.10 (1.71) | 10.55 (26.36) | 7.01 (16.50) |
| `lag` | 1.16 (1.42) | 0.87 (0.93) | 2.98 (8.81) | 1.82 (7.01) |
| `one_key` | 0.81 (0.81) | 0.36 (0.39) | 2.00 (5.35) | 1.17 (3.44) |

## Scheduling on a virtual clock, and takeover in 0.2.0

`cargo bench -p rebundle-scheduler-core` drives the real decisions with model workers and a virtual clock. So these
figures are the same on any machine, and are not a cluster's speed. They are of 0.2.0 or earlier.

| Case | Result |
|---|---|
| 1% of bundles 40x hot, by size or CPU, first or last; 24 slots | 1.01 to 1.02 times the work divided by the slots |
| One ordinary bundle whose every task waits 3 s for the store; 400 slots | 2 attempts at it |
| A dozen of 5 s, submitted over 0.45 s, standard faults | 1.22 times one run's bytes |
| The dozen on 11 machines, one of them capped at 100 Mbit/s | The last 5% of bundles take 2% of the time |
| Another user's 20 bundles, while tasks of a minute or more fill 8 slots | 0.7 s when idle; 1.2 to 2.1 s beside one user, 4.1 to 4.9 s beside twelve |
| 20 bundles of 100 MB beside their own user's dozen; 112 slots | 1.5 s, of which 1 s is one task |
| 350 requests a minute, standard faults | 2,500 bundles/s, no request refused |
| 60 and 15 requests a minute | 408 and 88 bundles/s, with 1% and 4.8% refused |
| Every request waits 1 s for the store | 3,100 bundles/s; 1,700 at 350 requests a minute |
| From the dozen's last result to done, standard faults | 43 ms at the median, 262 ms at worst in 40 seeds |

In 0.2.0, commits resumed 4.1 to 4.4 s after the active scheduler or catalog was paused, under twelve runs and the standard faults.
That is four takeovers of `cargo bench -p rebundle --bench takeover -- 14000 2`, in a development build on a busy machine.

## The held-out sets against 0.5.0

Release builds of 40689b8e and 0.5.0 took turns, with seed 5203 and 48 bundles, on hosts that were often busy.
On the decoders they show no gain over 0.5.0.

| Work | Engine | Wall s | CPU s | Output MB | Times the source read |
|---|---|---|---|--:|---|
| `holdout_mixed/binary` | 40689b8e | 7.77, 3.75, 3.91 | 56.3, 27.2, 28.2 | 764 | 1.25, 0.97, 1.02 |
| | `polars` | 10.85, 6.49, 9.27 | 80.6, 49.4, 68.1 | 743 | |
| | 0.5.0 | 11.12, 18.03, 20.66 | 85.1, 137.2, 157.1 | 738 | 5.33, 5.56, 5.40 |
| `holdout_mixed/hex` | 40689b8e | 5.62, 5.53, 9.81 | 40.1, 39.3, 71.8 | 804 | 0.99, 1.14, 1.18 |
| | `polars` | 11.68, 14.06, 16.83 | 89.5, 108.3, 129.3 | 736 | |
| | 0.5.0 | 29.20, 22.64, 40.14 | 222.2, 176.1, 308.5 | 771 | 5.99, 5.80, 6.37 |
| `holdout_decoders/binary` | 40689b8e | 4.15, 2.36, 4.09 | 30.0, 17.4, 21.0 | 816 | 1.22, 1.21, 1.27 |
| | `polars` | 8.65, 6.07, 6.54 | 66.4, 47.4, 50.4 | 821 | |
| | 0.5.0 | 2.94, 3.15, 5.72 | 20.2, 22.5, 34.8 | 816 | 2.55, 2.63, 2.35 |

## Releases 0.3.0 and 0.5.0

On 8 cores, on seeds that nothing was tuned on. **Every goal in this table is missed.** On decoders that
nobody tuned on, rebundle is level with Polars or slower, and a Python function is much slower.

| Work | Release | Against | Times as fast | Range of the pairs | By CPU time | Goal |
|---|---|---|---|---|---|---|
| The dozen | 0.5.0 | Polars | 3.24 | 2.83 to 3.38 | 3.51 | 6: **missed** |
| Realistic twelve, cryo's files | 0.3.0 | Polars | 2.27 | 1.73 to 2.29 | 2.34 | 4: **missed** |
| Realistic twelve, hex | 0.3.0 | Polars | 2.14 | 2.07 to 2.20 | 2.38 | 3: **missed** |
| Held-out twelve, cryo's files | 0.3.0 | Polars | 1.09 | 1.01 to 1.09 | 1.17 | 4: **missed** |
| Held-out twelve, hex | 0.3.0 | Polars | 0.73 | 0.73 to 0.84 | 0.80 | 3: **missed** |
| C, in Python | 0.5.0 | Polars | 0.26 | 0.26 to 0.30 | 0.19 | 1.1: **missed** |
| The dozen | 0.5.0 | 0.2.0 | 0.98 | 0.93 to 0.98 | 1.04 | |
| Realistic twelve, cryo's files | 0.3.0 | 0.2.0 | 1.15 | 0.90 to 1.16 | 1.07 | |
| Realistic twelve, hex | 0.3.0 | 0.2.0 | 0.90 | 0.85 to 0.96 | 0.95 | |
| Held-out twelve, cryo's files | 0.3.0 | 0.2.0 | 1.03 | 0.95 to 1.04 | 1.03 | |
| Held-out twelve, hex | 0.3.0 | 0.2.0 | 0.69 | 0.68 to 0.73 | 0.73 | |
| C, in Python | 0.5.0 | 0.2.0 | 0.26 | 0.23 to 0.28 | 0.26 | |
| C with the defaults | 0.3.0 | 0.2.0 | 0.26 | 0.23 to 0.28 | 0.26 | |

Each bundle of a Python run [starts a new process](../docs/reference/python.md#memory), and these bundles are small. The output is at most
3% larger than Polars'. In 0.5.0, one small bundle takes 68 ms from submit to done at the median, but one run of three took 576 ms.

A and B alone, each decoder alone, a distant store and reruns have only [0.2.0's figures](#release-020).
Spark and `polars-fused` have [older ones](#against-polars-and-spark).
The journal has [what the fixes since 0.2.0 cost](cost-of-the-fixes.md), and [the designs that were tried](speed.md).

```sh
bench/run --repeats 1 --seed 7201 --bundles 120 --work small dozen C   # 0.3.0 also ran C-defaults
bench/run wide --seed 7207 --sizes large --work by_hash
bench/run --repeats 1 --seed 7202 --bundles 48 --work realistic/lz4 realistic/hex holdout/lz4 holdout/hex
```

The dozen, C and the small run are of 0.5.0. The rest are of 0.3.0, and were not measured again.
Each release took turns with a checkout of 0.2.0, three times each. 0.2.0 ran without `C-defaults` and Polars.
All were release builds (Rust 1.95), and 0.3.0 and 0.5.0 were each [a little short of their last fixes](cost-of-the-fixes.md#method).
The first chain has 38.6 million logs in 2.0 GiB. The machines were virtual, with 32 AMD EPYC (family 25) cores and Linux 6.18.
They ran nothing else, but their hosts had other tenants.

| Work | Engine | Wall s | Median | CPU s | Output MB | Read MB |
|---|---|---|---|---|---|---|
| The dozen | 0.5.0 | 5.72, 4.99, 4.85 | 4.99 | 36.3 | 4,370 | 3,589 |
| | `polars` | 16.15, 16.86, 16.15 | 16.15 | 127.3 | 4,346 | |
| | 0.2.0 | 5.33, 4.88, 4.58 | 4.88 | 37.9 | 4,371 | 3,457 |
| `realistic/lz4` | 0.3.0 | 3.33, 2.32, 2.31 | 2.32 | 16.9 | 708 | 1,720 |
| | `polars` | 5.75, 5.09, 5.28 | 5.28 | 39.5 | 713 | |
| | 0.2.0 | 2.99, 2.48, 2.68 | 2.68 | 18.1 | 708 | 2,341 |
| `realistic/hex` | 0.3.0 | 4.06, 4.20, 4.05 | 4.06 | 27.9 | 708 | 5,055 |
| | `polars` | 8.53, 8.70, 8.93 | 8.70 | 66.5 | 710 | |
| | 0.2.0 | 3.46, 4.02, 3.67 | 3.67 | 26.6 | 708 | 2,695 |
| `holdout/lz4` | 0.3.0 | 3.70, 3.72, 4.03 | 3.72 | 26.4 | 452 | 2,124 |
| | `polars` | 3.77, 4.06, 4.08 | 4.06 | 30.9 | 451 | |
| | 0.2.0 | 3.86, 3.67, 3.82 | 3.82 | 27.1 | 452 | 2,060 |
| `holdout/hex` | 0.3.0 | 9.74, 9.22, 9.88 | 9.74 | 69.8 | 469 | 9,184 |
| | `polars` | 7.16, 7.13, 8.26 | 7.16 | 55.6 | 456 | |
| | 0.2.0 | 6.65, 6.72, 6.69 | 6.69 | 50.9 | 468 | 4,398 |
| C | 0.5.0 | 19.69, 17.67, 19.22 | 19.22 | 144.0 | 954 | 3,706 |
| | `polars` | 5.86, 4.82, 5.02 | 5.02 | 27.3 | 938 | |
| | 0.2.0 | 5.04, 5.03, 4.46 | 5.03 | 37.2 | 941 | 2,510 |
| `C-defaults` | 0.3.0 | 18.59, 18.98, 19.45 | 18.98 | 145.1 | 942 | 2,210 |
| | 0.2.0's C | 5.02, 5.28, 4.54 | 5.02 | 37.2 | 942 | 2,533 |
| Small | 0.5.0 | 0.576, 0.068, 0.065 | 0.068 | | | |
| | 0.2.0 | 0.058, 0.048, 0.049 | 0.049 | | | |

## Release 0.2.0

On 8 cores, on seeds that nothing was tuned on. **Most of the goals are missed**, and on decoders that
nobody tuned on, rebundle is about level with Polars.

| Work | Against | Times as fast | Range of the pairs | By CPU time | Goal |
|---|---|---|---|---|---|
| The dozen | Polars | 3.38 | 3.24 to 3.47 | 3.44 | 6: **missed** |
| Realistic twelve, cryo's files | Polars | 2.25 | 1.97 to 2.40 | 2.30 | 4: **missed** |
| Realistic twelve, hex | Polars | 2.46 | 2.16 to 2.51 | 2.49 | 3: **missed** |
| Held-out twelve, cryo's files | Polars | 1.01 | 0.95 to 1.01 | 1.08 | 4: **missed** |
| Held-out twelve, hex | Polars | 1.14 | 1.02 to 1.14 | 1.18 | 3: **missed** |
| A | Polars | 2.25 | 1.95 to 3.13 | 1.62 | 2: met, but not in the worst pair |
| B | Polars | 1.67 | 1.49 to 1.67 | 1.26 | 1.5: met, but not in the worst pair |
| C | Polars | 1.14 | 0.90 to 1.32 | 0.81 | 1.1: met, but not in the worst pair |
| The dozen | 0.1.0 | 1.47 | 1.35 to 1.55 | 1.45 | 2.5: **missed** |
| Realistic twelve, cryo's files | 0.1.0 | 1.60 | 1.40 to 1.82 | 1.50 | |
| Realistic twelve, hex | 0.1.0 | 1.53 | 1.34 to 1.72 | 1.56 | |
| Held-out twelve, cryo's files | 0.1.0 | **0.87** | 0.83 to 1.04 | 0.84 | |
| Held-out twelve, hex | 0.1.0 | 1.04 | 0.86 to 1.09 | 1.01 | |
| A | 0.1.0 | 1.16 | 1.03 to 1.23 | 1.15 | |
| B | 0.1.0 | **0.98** | 0.90 to 1.09 | 0.95 | |

A, B and C meet their goals only by the clock. In those runs the Polars pool kept about five of its
eight cores busy, and by CPU time all three would miss. The output is at most 4% larger than Polars'.

| Work | Result | Goal |
|---|---|---|
| [Each realistic decoder alone](#each-realistic-decoder-alone) | 0.40 to 1.54 times as fast as Polars | 1.5: **missed** by eleven of the twelve |
| The dozen, 100 ms from its store | 1.79 times its time on a near store | 1.3 at most: **missed** |
| [Digests](#reruns-in-020), when every bundle changes | 1.5% more CPU time | 5% at most: met, but not in the worst pair |

### Every run of 0.2.0

```sh
bench/run --seed 7201 --bundles 120 --work dozen --baseline PATH_TO_0.1.0
bench/run --seed 7202 --bundles 48 --work holdout/lz4 holdout/hex --baseline PATH_TO_0.1.0
bench/run --seed 7203 --bundles 48 --work realistic/lz4 realistic/hex --baseline PATH_TO_0.1.0
bench/run --seed 7204 --bundles 120 --work A B C --baseline PATH_TO_0.1.0
bench/run --seed 7205 --bundles 24 --mean-rows 1900000 --hot-share 0 --work dozen --peers --store near   # then 100ms
```

Release builds (Rust 1.95) of f8bdc94 and 0.1.0, on fewer bundles than the default. The machine was
virtual, with 32 AMD EPYC (family 25) cores and Linux 6.18. It ran nothing else, but its host had other
tenants. The two stores of the last command did not take turns, and its untimed exports ran in parallel.

| Work | Engine | Wall s | Median | CPU s | Output MB | Read MB |
|---|---|---|---|---|---|---|
| The dozen | rebundle | 4.73, 4.52, 4.54 | 4.54 | 34.9 | 4,369 | 3,539 |
| | `polars` | 15.34, 15.05, 15.76 | 15.34 | 120.1 | 4,346 | |
| | 0.1.0 | 6.37, 7.00, 6.70 | 6.70 | 50.7 | 4,399 | 4,046 |
| `holdout/lz4` | rebundle | 4.01, 4.18, 3.84 | 4.01 | 28.5 | 452 | 2,119 |
| | `polars` | 4.05, 4.17, 3.64 | 4.05 | 30.9 | 451 | |
| | 0.1.0 | 4.17, 3.48, 3.49 | 3.49 | 23.9 | 450 | 3,540 |
| `holdout/hex` | rebundle | 6.51, 6.82, 8.30 | 6.82 | 51.0 | 468 | 4,210 |
| | `polars` | 7.32, 7.77, 8.50 | 7.77 | 60.1 | 456 | |
| | 0.1.0 | 6.91, 7.41, 7.10 | 7.10 | 51.6 | 464 | 5,998 |
| `realistic/lz4` | rebundle | 2.46, 2.61, 2.98 | 2.61 | 18.7 | 731 | 1,723 |
| | `polars` | 5.41, 6.27, 5.87 | 5.87 | 43.1 | 737 | |
| | 0.1.0 | 3.48, 4.74, 4.18 | 4.18 | 28.1 | 730 | 2,402 |
| `realistic/hex` | rebundle | 4.29, 3.63, 3.76 | 3.76 | 27.7 | 732 | 3,337 |
| | `polars` | 9.26, 9.10, 9.29 | 9.26 | 69.0 | 735 | |
| | 0.1.0 | 5.75, 6.23, 5.42 | 5.75 | 43.1 | 731 | 3,138 |
| A | rebundle | 1.59, 1.70, 1.59 | 1.59 | 11.3 | 929 | 2,355 |
| | `polars` | 3.58, 3.31, 4.98 | 3.58 | 18.3 | 926 | |
| | 0.1.0 | 1.85, 1.75, 1.96 | 1.85 | 13.0 | 938 | 2,266 |
| B | rebundle | 1.11, 1.14, 1.06 | 1.11 | 7.8 | 263 | 2,339 |
| | `polars` | 1.86, 1.90, 1.58 | 1.86 | 9.8 | 254 | |
| | 0.1.0 | 1.21, 1.02, 1.09 | 1.09 | 7.4 | 256 | 2,278 |
| C | rebundle | 4.73, 4.81, 5.43 | 4.81 | 35.8 | 931 | 2,489 |
| | `polars` | 6.23, 5.48, 4.90 | 5.48 | 29.1 | 925 | |
| The dozen, on bundles of 100 MB | rebundle, `near` | 6.02, 6.44, 6.52 | 6.44 | 45.5 | 5,502 | 5,048 |
| | rebundle, `100ms` | 11.54, 13.25, 11.02 | 11.54 | 51.9 | 5,501 | 6,212 |

A timing of A and B with `--store 30ms` was cut short after the warm-up of A, which took 4.85 s.
`spark`, `polars-fused` and the small bundle have only [older figures](#against-polars-and-spark).
There, much of the dozen's lead came of shared scans, which `REBUNDLE_SCHEDULER__SHARE_SCANS=false` turns off.

### Each realistic decoder alone

```sh
bench/run --seed 7106 --bundles 24 --work realistic/lz4/each
```

Medians of three runs of a slightly earlier build, db1f8b8. Ours are only 0.23 to 0.56 s, so a run's
fixed cost weighs on them.

| Decoder | Times as fast as Polars | Decoder | Times as fast as Polars |
|---|---|---|---|
| `token_transfers` | 1.54 | `bridge_messages` | 0.82 |
| `router_approvals` | 1.12 | `batch_transfers` | 0.81 |
| `dex_trades` | 1.08 | `pool_reserves` | 0.75 |
| `stablecoin_flows` | 1.01 | `seaport_payments` | 0.74 |
| `v3_swaps` | 0.98 | `nft_transfers` | 0.72 |
| `weth_flows` | 0.93 | `ens_registrations` | 0.40 |

### Reruns in 0.2.0

Functions with a bug fill the dozen's tables, and the fix is timed. These are of
`bench/run rerun --comparing off learn --changed 100 --store-total 0 --seed 7206 --bundles 40 --hot-share 0`, on the build and machine of [the runs above](#every-run-of-020):

| `scheduler.comparing` | Wall s | CPU s | Median CPU s | Read MB | Written MB |
|---|---|---|---|---|---|
| `off` | 2.59, 2.53, 2.39 | 8.80, 8.76, 8.97 | 8.80 | 697 | 914 |
| `learn` | 1.63, 1.97, 1.96 | 8.57, 8.93, 9.63 | 8.93 | 843 | 915 |

These short runs do not keep the cores busy, so CPU time is the measure. Its pairs range from 3% less
to 7% more.

## Against Polars and Spark

These are of 0.1.0 or just before, and `baseline` is 4c9dbe8, the first commit at which a run worked
from end to end. On 8 cores, at the default size, on seeds that nothing was tuned on:

| Work | Against | Times as fast | Range of the pairs | By CPU time | Goal |
|---|---|---|---|---|---|
| The dozen | Polars | 2.64 | 2.28 to 2.84 | 2.70 | 2.5: met, but not in two of six pairs |
| A | Polars | 1.37 | 1.29 to 1.54 | 1.41 | 1.5: **missed** |
| B | Polars | 0.97 | 0.80 to 1.32 | 1.23 | 1.5: **missed** |
| C | Polars | 1.12 | 0.81 to 1.29 | 1.04 | 1.0: met, but not in the worst pair |
| A | Spark | 5.23 | 5.22 to 5.41 | 5.61 | 5: met |
| B | Spark | 5.71 | 4.27 to 5.75 | 5.57 | 5: met, but not in the worst pair |
| The dozen | Polars, reading once | 1.65 | 1.55 to 1.80 | 1.66 | |
| The dozen | `baseline` | 1.05 | 1.05 to 1.11 | 1.00 | |
| A | `baseline` | 1.19 | 1.09 to 1.33 | 1.16 | |
| B | `baseline` | 1.34 | 1.07 to 1.48 | 1.26 | |

The dozen reads 1.66 times what A reads (the goal is at most 2), and the output is 1% larger than
Polars' (at most 10%). One small bundle takes 50 ms from submit to done (at most 300).

**A SQL run alone misses its goal, and B is about level with Polars.** The source's zstd is the largest
cost, and the peers pay it too. After it, no one function takes over 6%.

| Percent of CPU time | Decompressing | Decoding | ABI functions | Writing | The kernel | The rest |
|---|---|---|---|---|---|---|
| A | 34 | 13 | 7 | 19 | 9 | 18 |
| B | 49 | 9 | 4 | 10 | 8 | 20 |

Those profiles are from `perf record` of an earlier build, on a loaded machine with a newer processor.
[The journal](speed.md) has the designs that were tried.

### Every run

```sh
bench/run --seed 9203 --repeats 2 --work dozen A B C small --peers polars   # three times
bench/run --seed 8191 --repeats 5 --work A B --peers polars --baseline PATH_TO_ITS_BINARY
bench/run --seed 8191 --repeats 3 --work dozen --peers polars --baseline PATH_TO_ITS_BINARY
bench/run --seed 8191 --repeats 3 --work A B --peers spark
bench/run --seed 8191 --repeats 3 --work dozen --peers polars-fused
```

Release builds (Rust 1.95) of c4ac944 for the first command, 1d67a98 for the third and 05f2dcd for the others,
on 200 bundles and about 3.4 GB of logs. The machines were virtual, with 32 AMD EPYC (family 25) cores
and Linux 6.18, and their hosts had other tenants. The first three commands had a machine to themselves.
The last two had 16 of its cores, while other benchmarks ran on the rest. The rows follow the order of
the commands. The second and third commands' runs of Polars are in [the journal](speed.md#replaced-figures).

| Work | Engine | Wall s | Median | CPU s | Output MB | Read MB |
|---|---|---|---|---|---|---|
| The dozen | rebundle | 9.23, 9.97, 9.84, 9.64, 13.01, 11.89 | 9.91 | 75.7 | 6,954 | 5,732 |
| | `polars` | 26.25, 25.60, 26.04, 24.45, 30.68, 27.16 | 26.15 | 204.6 | 6,864 | |
| A | rebundle | 2.71, 2.97, 2.61, 2.74, 2.94, 2.73 | 2.74 | 20.0 | 1,497 | 3,473 |
| | `polars` | 4.17, 3.87, 3.59, 3.54, 3.89, 3.62 | 3.75 | 28.1 | 1,481 | |
| B | rebundle | 1.78, 2.19, 1.49, 1.71, 2.00, 2.45 | 1.89 | 12.2 | 408 | 3,489 |
| | `polars` | 2.35, 1.79, 1.75, 1.79, 1.89, 1.97 | 1.84 | 15.0 | 405 | |
| C | rebundle | 5.30, 5.66, 5.78, 5.96, 7.36, 8.14 | 5.87 | 44.4 | 1,497 | 3,493 |
| | `polars` | 6.84, 5.75, 5.82, 6.55, 7.66, 6.61 | 6.58 | 46.0 | 1,480 | |
| Small | rebundle | 0.05, 0.05, 0.04, 0.04, 0.05, 0.05 | 0.05 | | | |
| A | rebundle | 2.84, 2.50, 2.64, 2.73, 3.06 | 2.73 | 19.8 | 1,513 | 3,520 |
| | `baseline` | 3.09, 2.96, 3.51, 3.26, 3.53 | 3.26 | 22.9 | 1,544 | 3,454 |
| B | rebundle | 1.79, 1.72, 1.62, 1.67, 1.61 | 1.67 | 12.3 | 412 | 3,478 |
| | `baseline` | 2.24, 1.84, 2.40, 2.29, 1.91 | 2.24 | 15.5 | 423 | 3,444 |
| The dozen | rebundle | 10.57, 10.61, 9.98 | 10.57 | 81.1 | 7,024 | 5,792 |
| | `baseline` | 11.09, 11.79, 11.07 | 11.09 | 81.5 | 7,316 | 6,013 |
| A | rebundle | 3.50, 3.14, 3.00 | 3.14 | 21.4 | 1,513 | 3,529 |
| | `spark` | 18.94, 16.42, 15.64 | 16.42 | 120.0 | 1,559 | |
| B | rebundle | 2.45, 1.75, 1.74 | 1.75 | 12.8 | 412 | 3,491 |
| | `spark` | 10.48, 9.34, 9.98 | 9.98 | 71.3 | 412 | |
| The dozen | rebundle | 10.65, 9.31, 10.17 | 10.17 | 78.4 | 7,022 | 5,844 |
| | `polars-fused` | 16.51, 16.74, 17.19 | 16.74 | 130.3 | 6,988 | |

Much of the dozen's lead comes of shared scans, as `polars-fused` shows.
`REBUNDLE_SCHEDULER__SHARE_SCANS=false` turns them off, and [the journal](speed.md#replaced-figures)
has that run on an earlier build.

## Kinds of function, and commands

`bench/run wide --seed 8191`

Seconds, of one run of d1f104d after a warm-up, on 19 cores of a lightly loaded AMD EPYC (family 26)
virtual machine. Functions and their peers get 8 cores, and the commands share the rest with the stores.
The peer is a pool of DuckDB 2.0 processes, or of Python processes that call the same function, and its
rows must equal ours. In this run DuckDB had no limit on memory. The second figure is with 30 ms added to
each request to the store. The functions are in [bench/kinds](../bench/kinds).

| Work | 29,000 logs | With 30 ms | Peer | 10.5 million logs | With 30 ms | Peer |
|---|---|---|---|---|---|---|
| `aggregate` | 0.10 | 0.45 | 0.01 | 0.31 | 1.12 | 0.36 |
| `by_hash` | 0.09 | 0.46 | 0.02 | 0.73 | 1.45 | 0.71 |
| `hex` | 0.09 | 0.45 | 0.02 | 0.89 | 1.70 | 2.49 |
| `join` | 0.07 | 0.45 | 0.02 | 0.63 | 1.39 | 0.91 |
| `latest` | 0.07 | 0.45 | 0.02 | 1.62 | 2.28 | 1.57 |
| `moving` | 0.07 | 0.46 | 0.02 | 0.60 | 1.46 | 0.83 |
| `order_by` | 0.07 | 0.47 | 0.01 | 1.00 | 1.70 | 1.54 |
| `row_by_row`, in Python | 0.14 | 0.54 | 0.20 | 3.72 | 4.50 | 4.03 |
| `running` | 0.06 | 0.46 | 0.02 | 0.72 | 1.43 | 1.35 |
| `wide` | 0.11 | 0.47 | 0.04 | 2.16 | 2.90 | 4.16 |
| `window` | 0.09 | 0.45 | 0.01 | 0.51 | 1.33 | 0.85 |
| `rebundle import` | 0.07 | 0.29 | | 0.70 | 0.91 | |
| `rebundle export` | 0.03 | 0.10 | | 0.10 | 0.24 | |
| `rebundle verify` | 0.05 | 0.14 | | 0.07 | 0.29 | |
| `rebundle query` | 0.05 | 0.11 | 0.01 | 0.17 | 0.32 | 0.07 |
| `rebundle run --dry-run` | 0.05 | 0.15 | | 0.04 | 0.18 | |
| `rebundle table` | 0.04 | 0.20 | | 0.03 | 0.33 | |
| `rebundle runs` | 0.02 | 0.09 | | 0.03 | 0.09 | |

On the larger input, nine kinds of function are faster than their peers, and `by_hash` and `latest` take
3% longer. On the smaller one a run's fixed cost shows: 60 to 110 ms in SQL. A
store that answers in 30 ms adds about 0.4 s to a small run, which
makes twelve round trips in turn.

**`query` is the worst gap on the larger input**, at [2.4 to 3 times](query-speed.md) DuckDB's
time, depending on the machine.

## A hot bundle that cannot be split

`bench/run wide --hot --seed 5077`

| Work | Wall s | Median | Peer's median | Peer's range | Times the peer's time |
|---|---|---|---|---|---|
| `self_join` | 3.86, 3.72, 3.56 | 3.72 | 7.22 | 6.72 to 7.66 | 0.5 |
| `window_by_hash` | 3.52, 4.71, 3.62 | 3.62 | 6.05 | 5.14 to 6.27 | 0.6 |
| `window_by_address` | 3.44, 2.91, 2.93 | 2.93 | 3.42 | 3.11 to 4.11 | 0.9 |
| `distinct_by_hash` | 4.03, 3.65, 3.96 | 3.96 | 4.41 | 4.26 to 5.39 | 0.9 |
| `in_subquery` | 1.01, 0.97, 0.94 | 0.97 | 1.05 | 0.97 to 1.39 | 0.9 |
| `join_by_hash` | 2.97, 3.03, 3.15 | 3.03 | 2.56 | 2.40 to 3.49 | **1.2** |
| `totals_by_hash` | 1.35, 1.48, 1.41 | 1.41 | 0.98 | 0.93 to 1.15 | **1.4** |
| `totals_by_address` | 0.48, 0.57, 0.64 | 0.57 | 0.27 | 0.20 to 0.35 | **2.1** |

Three runs of a release build of 7d617cc and six of the peer, each after a warm-up, on an AMD EPYC
(family 25) virtual machine that ran nothing else. A join that [has to sort](../docs/reference/sql.md#memory) is slower.
[The journal](operator-speed.md#joins-and-aggregates-in-parts-7d617cc) has the design.

## The control plane at scale

What one scheduler and one catalog can carry, measured on one machine with **simulated workers**.
[Scale](figures-of-0.6.0.md#on-real-machines) has real workers on many machines.

### Method

The scheduler, the catalog, a standby of each and the store stand-in are real processes, started by
`rebundle up`. A simulated worker runs the real worker's ledger and link over a socket of its own.
Its one slot is pretend: it reads nothing, waits, and uploads one tiny object for each job, which the
catalog checks before it commits. Afterwards each committed bundle is checked in the catalog: the
reported job must hold it, with files that account for every input row.

The figures are from a 32-core AMD EPYC (family 25) virtual machine, with `--seed 8191`, the store on
tmpfs and no network delay. `fleet`, at 1d67a98, had it to itself, and needs about ten cores. `history`,
at 05f2dcd, had 8 cores, while other benchmarks ran on the rest.

### 10,000 workers

`bench/load fleet --steady 100s` has 12 active and 100 queued runs of 42,000 bundles, from twelve users. Shared
scans are off, so every bundle needs its own lease. Tasks take 1.8 s on average, which offers 5,500
bundles a second. A lease's time runs from a worker's report that a task has ended until it receives
the next. `status` is asked 50 times a second over HTTP.

| | Aim | One run of 100 s |
|---|---|---|
| Bundles settled a second | 5,000 | 5,494 |
| Lease: median, 99th percentile, longest | 50 ms at the 99th | 0.7, 13 and 398 ms |
| `status`: median, 99th percentile, longest | 200 ms at the 99th | 4.4, 26 and 195 ms |
| Scheduler's peak memory, takeovers included | 2,048 MiB | 440 MiB |

That time includes the moment when all twelve active runs end together, and queued ones take over
their slots. The scheduler takes 2.0 cores, the catalog 1.4, the store 3.6 and the simulated workers 2.3.
The scheduler needs its cores: with an earlier build, on a machine with a load average of 60 to 110,
the 99th percentile of a lease was 0.8 to 2.2 s.

Past 2,000 workers, busy workers send a heartbeat every second instead of every 300 ms. A node raises
its soft limit on open files to the hard one, which must exceed the number of workers.

### Takeover under that load

The same command then kills the active scheduler, and later the active catalog, with SIGKILL. Commits
have resumed when the catalog has recorded a new one and the scheduler shows more bundles committed.

| Commits resume after a kill of | Aim | That run |
|---|---|---|
| The scheduler | 10 s | 3.8 s |
| The catalog | 10 s | 2.5 s |

Each time all 10,000 workers came back, none expired, and no work was redone. A node that is
silent, and not dead, was not measured here. Its standby waits about 1.5 s longer before it takes over.

### Finished runs

`bench/load history` rewrites ten tables, ten runs at a time, until 200 runs of 42,000 bundles have
finished. One bundle in 100 has a file, and one run in ten is checked. It settled 30,000 bundles a
second in its first ten runs, and then 14,200 to 20,600, with the lower rates toward the end.

| Finished runs | Scheduler, MiB | Catalog, MiB | Commits resume after a kill of each |
|---|---|---|---|
| 10 | 161 | 385 | 2.5 s and 1.9 s |
| 20, new processes | 159 | 462 | |
| 50 | 199 | 665 | |
| 70 | 178 | 709 | |
| 100 | 212 | 634 | |
| 150 | 207 | 680 | |
| 200 | 213 | 747 | 2.6 s and 1.9 s |
| Peak, from 20 to 200 | 309 | 778 | |
| 210, new processes | 178 | 668 | |

Takeover time does not grow. Neither role keeps a finished run in memory. **The catalog still grows
for its first 70 runs**, as its cache fills and its compactions get larger. From there
to 200 it moved between 570 and 750 MiB. The scheduler stayed between 155 and 245.

| What they hold | Is limited by | At most, MiB |
|---|---|---|
| Cached indexes, filters and blocks of the state | Its size | 256 in the catalog, 32 in the scheduler |
| Writes that are only in the log | 128 MiB of records, which take about 2.5 times that | 320 |
| Compaction | Four at once, of eight tables each, reading 3 MiB ahead in each and writing tables of 32 MiB | About 220 |
| Connections to the store | 256 reads of the state at once, and in the catalog 512 checks of files | About 100, as measured |
| The allocator's unused pages, and the program | Eight threads, whatever the machine | About 300 in the catalog and 120 in the scheduler, as measured |

These add up to about 1.2 GiB for the catalog, though nothing enforces the total. The scheduler's add up to 0.8 GiB, and it
also holds its unfinished runs and its workers' links. A large import, or a listing of a large table, takes more while it
lasts.

The stored state does grow, since the outcome of every job is kept for good. It took 24.5 GiB here, which
includes tables that compaction had replaced: they stay for 15 minutes.

## Memory

### Figures

Peak resident MiB of one worker with one 512 MiB slot, and all its children.

| Case | Language | MB in | Rows out | At a tenth | Full size | Store at 1 MB/s | Within 10% |
|---|---|--:|--:|--:|--:|--:|---|
| One bundle of 80 million logs | SQL | 4,850 | 36,002,410 | 206 | 207 | 204 | yes |
| | Python | 4,850 | 36,002,410 | 267 | 268 | 267 | yes |
| One row group of 30 million logs | SQL | 1,757 | 13,499,765 | 208 | 208 | 223 | yes |
| | Python | 1,757 | 13,499,765 | 275 | 266 | 265 | yes |
| Incompressible rows from one input row | SQL | 0 | 100,000,000 | 186 | 184 | 188 | yes |
| | Python | 0 | 100,000,000 | 237 | 236 | 236 | yes |
| Two hot bundles, joined across blocks | SQL | 888 | 10,000,000 | 302 | 294 | 294 | yes |
| | Python | 888 | 10,000,000 | 253 | 243 | 240 | yes |
| A self-join on one key | SQL | 0.4 | 100,000,000 | 135 | 149 | 152 | **no** |
| | Python | 0.4 | 100,000,000 | 214 | 231 | 231 | yes |

Every case fits, and none needed a second attempt under a 3-second lease, so no heartbeat was late.
With one slot stalled on the slow store, a small run in the worker's other slot took 0.3 s.

The aim is a peak that rises by under 10% when the input grows tenfold, and again when the store is
slowed. The self-join in SQL **misses** it narrowly, by rising 14 MiB, so the command below exits 1.

In 0.3.0, on a busy machine and once each, it peaks at 191, 215 and 221 MiB, and still misses. With `--scale 10`, from a hundred million rows to a
billion, it peaks at 214, 222 and 220, which is flat. So the rise ends, and the smallest run, of under a second, is probably over before it does.

### Method

```sh
bench/run memory                              # everything; needs about 25 GB of scratch
bench/run memory --case pairs --language py
```

Each run gets a new worker on a running cluster. Every 5 ms the benchmark adds up the resident pages
of the worker and its descendants, so pages that they share count once for each. The worker reaches
the store through a loopback proxy. In the slowed run that carries 1 MB/s for the first
`--slow-seconds`, and then recovers so that the run can finish. Decoded rows are checked against the
generator's own answers, and the other cases by their row counts. The command exits 1 unless every
case fits and is flat. The functions are in [bench/hungry](../bench/hungry) and
[examples](../examples).

The figures are single runs of a release build of c4ac944, with `--slow-seconds 30` and scratch on a
disk, on a 32-core AMD EPYC virtual machine. Builds and fault tests ran beside the last six cases.

## Scheduling on real processes

`bench/load NAME` starts a cluster, runs one case on a new seed, and checks every output row against
the generator's answers. These are single runs with `--seed 8191`, on a 32-core AMD EPYC (family 25)
virtual machine with the store on tmpfs. `hot` had the machine to itself. The others ran on 8 cores,
beside other benchmarks. `lost-worker`, `swap-limit` and `lone-bundle` are of 1d67a98, and the rest of 05f2dcd.

| Name | Case | Result | Aim |
|---|---|---|---|
| `hot` | 600 bundles on 24 slots; six are 40x hot by size, first or last | 1.03 times the work divided by the slots, in both | 1.15 |
| | The same, hot by CPU alone | 1.03 in both | 1.15 |
| `lone-bundle` | One bundle of 400 MB on 8 idle slots | 0.58 s at the median of seven, in 8 to 11 pieces | |
| `lost-worker` | The only worker is killed at 90% of a 41 s bundle | 1.7 s redone; done 5.6 s later | 15 s |
| `dozen` | Twelve runs of 42,000 small bundles on 8 slots, standard faults | 2,728 bundles/s | 700 |
| | Requests refused | 0 of 1,081 | 5% |
| | Time unresolved, over 19,500 bundles that were | 2.8 s at most | 15 s for 99% |
| `swap-limit` | Six runs of 120 to 270 bundles, `--jobs-per-minute 350` | 100% of the limit | 90% |
| | Swaps for each run, while all six waited | 63 or 64 | equal |
| | Largest backlog | 540 jobs | bounded |
| | Worst error of any run's time left, at 25%, 50% and 75% | 6% | 20% |
| `small-run` | Another user's 20 bundles on 8 idle slots, standard faults | 0.06 s | |
| | Slowest of five beside twelve row-wise runs, of one user or of twelve | 1.0 s and 0.6 s | 5.1 s |
| | The same beside unsplittable runs | 2.5 s and 2.7 s | 5.1 s |
| | Those with `--effort 4000`, so that a slot has to be restarted | 2.6 s in both | 5.1 s |
| `own-small-run` | 20 bundles on 8 slots: idle, and beside their own user's dozen | 0.55 s and 1.01 s | |

- In `hot`, the function is the ERC-20 decoder behind a filter that burns CPU, so that one hot bundle
  is about as long as the whole run should be. The time runs from submit to done, 11 to 13 s. The work
  is the run's own slot time less what was redone, so it includes the cost of splitting.
  `hot --sleep` uses a Python function that waits instead, and needs few cores.
- The dozen's rate is the catalog's: 350 requests of 500 jobs a minute allow 2,917 a second. This
  takes "350 commits a minute" to mean requests. `swap-limit` is the other reading.
- `swap-limit` leaves out its first 10 s, except from the backlog.
- In `small-run` the dozen also holds all twelve active places.

## The catalog alone

`cargo bench -p rebundle-catalog -- BUNDLES ROUNDS [LATENCY]` has twelve runs rewrite twelve tables,
in random order, with 500 one-file commits in a request and 8 requests in flight. The catalog, the
store stand-in (on a RAM disk) and the sender share 8 threads. These are single runs of 05f2dcd, on a
32-core AMD EPYC (family 26) virtual machine that other work kept at a load of 30 to 120.

| Arguments | Case | Commits a second |
|---|---|---|
| `1000 18` | Store on loopback: the first 12 runs, and the last 12 of 216 | 10,800 and 14,600 |
| | The slowest and the fastest of those 18 rounds | 8,500 and 17,400 |
| `20000 2 25` | 25 ms to the store: 240,000 new bundles | 11,000 |
| `20000 2 25` | The same bundles rewritten, starting with cold caches | 12,000 |

A takeover took 1.6 s after 12 runs and 1.7 s after 216, or about 3.5 s with 25 ms to the store.
At that distance, `gc` took 113 s for the 240,000 replaced files, in one run of a5388d0 at a load of about 60.

## Iceberg loads and imports

```sh
cargo build --release
python bench/tables.py    # with the packages in scripts/requirements.txt
```

This writes 42,000 files of 10 to 200 rows, imports them, and runs a function over them. It then
rewrites the table under the standard faults, pausing a second between loads. Bundles are committed
in no order, so a load has to write manifests all over the table. Times include the client's work.

The figures are from one run of 05f2dcd, with the local store in memory and over loopback, on a 32-core
AMD EPYC (family 26) virtual machine that other work kept at a load of about 40.

| What | Result |
|---|---|
| Import 42,000 local files, with their upload | 37 s |
| Import them in place, from the store | 8.4 s |
| Load under the rewrite (32 loads that found new commits) | Median 0.45 s; the slowest 0.55 s |
| Load at once after a run that nobody read | 0.45 s |
| Load of an unchanged table | 17 ms |
| Metadata written for a run that nobody reads | Once, at its end |
| One bundle with pyiceberg | 1 data file planned, 8 store requests, 0.13 s |
| One bundle with Polars, without `polars-iceberg` | 162 store requests, 5.2 s |
| The same with `polars-iceberg` 0.1.1, in a later run on an optimised debug build | 4 store requests, 0.05 s |

Without that package Polars still opens only that bundle's data files. But it leaves a range's upper
bound out when it chooses manifests, and so reads all those after the bundle.

## Takeover time

`cargo bench -p rebundle --bench takeover -- BUNDLES ROUNDS` has twelve runs rewrite twelve tables
on eight slots, under the standard faults. It kills or pauses the active scheduler or catalog, and
times how long it is until `runs` shows a commit that was made after the standby took over.

| The active | Is | Commits resume after | Aim |
|---|---|---|---|
| Scheduler | killed | 2.2 to 3.6 s | 5 s |
| Catalog | killed | 0.9 to 2.1 s | 5 s |
| Scheduler | paused | 4.2 to 4.4 s | 5 s |
| Catalog | paused | 4.1 to 4.3 s | 5 s |

Each range for a pause is two takeovers, from `14000 2` in a development build on a busy machine.
Each for a kill is six, from two runs of `42000 3` at 1,000 to 3,400 bundles a second. The nodes were
release builds, with the store on a RAM disk, on an EPYC virtual machine: 05f2dcd on 24 cores that were
busy with other work, and d1f104d on 20 that were not. A machine that dies without closing its ports
looks paused.

In those two runs all 504,000 bundles were right and were swapped once, and no slot time was counted as redone.
On the busy machine 23 uploaded files went unused, and on the other none. That happens without any takeover,
when a queued task starts just as it is [moved to another slot](scheduling.md#tasks-that-start-as-they-are-taken-back).

## Other readers

The tests read with pyiceberg and Polars. The *comparison* below was made once, outside the tests. It
took a table of 66,701 rows with every column type, nulls and extreme values, through a rewrite, an
added column and a rollback. Each reader's rows were held against `rebundle export` in all four
states, the earlier three by time travel, and under 138 filters, 54 of them on the block column.

| Reader | Checked | Result |
|---|---|---|
| pyiceberg 0.12 | The comparison | Equal. It refuses a filter on a list column |
| Polars 2.2, with and without `polars-iceberg` | The comparison | Equal |
| Trino 434 | The comparison, an empty table and the metadata tables | Equal |
| ClickHouse 26.12, by location with `icebergS3` | The comparison | Equal, except that a null list, map or struct reads as an empty one, and a `time` as microseconds |
| DuckDB 2.0 and Spark 4.3, on the exported files | The comparison, without Iceberg | Equal |
| DuckDB 1.5.5, as above | On an earlier build, with a third party's copy of the extensions: every type, an added column, an empty table, time travel and a standby | It read them all. DuckDB 2.0's extension is untried |
| Spark 3.5 with Iceberg 1.10.2, as above | On an earlier build, with repackaged jars: every type but `time`, filters, an added column, an empty table, time travel and the metadata tables | Equal. Apache's own bundles are untried |

## Long fault runs

In the simulator, seeds 0 to 99,999 show no violation at 647c184.

In the black-box test, no violation showed at 7da76f0 in seeds 2003 to 2006, of 200 s each with `--rounds 6`:
17,794 calls and 167 faults.

It neither cuts power nor moves clocks. That was done by hand at d1f104d, on nine virtual
machines, with partitions too. All 195 runs ended done, and none of their 195,000 outcomes changed.
The 143 whose rows were [read back](black-box-test.md#on-several-machines) were exact.

## MinIO

On MinIO without parity, a core moved about 40 MB/s. The catalog looks up every file that it commits, and through a
single MinIO node it committed only 900 bundles a second. The units in `deploy/` have run under systemd 252.
