# What the fixes of 0.7.0 cost

An import takes about 25% longer than in 0.6.0, and an append 13 to 30%. An import now decodes every value, to compare exports by value.
That is the likely cause, but it was not timed alone. Nothing else is slower beyond the ranges, which are too wide to rule out a cost:
the larger medians of Python and of the decoders are 30 and 21% slower.

An independent test timed one total of 1.5 million groups that a `WITH` reads twice, on an earlier commit and a busy machine: 11 s, against 1 s in 0.6.0.
It was not timed again.

## Method

Release builds of 15eb7c7e (0.6.0) and a later commit took turns three times, 0.6.0 first, with no untimed round. The machine was virtual,
with 32 AMD EPYC cores. It ran nothing else, but its host was shared. Every run's rows were checked. 15eb7c7e got a copy of `bench/daily.py`.

```sh
source scripts/tools.sh && pip install eth-abi==6.0.0
cargo build --locked --release --package rebundle --package rebundle-corvid
sets="python bench/main.py --seed $SEED --peers --ways --repeats 1 --warm-ups 0 --summary"
for n in 8 32; do $sets --bundles $n --work holdout_mixed/binary holdout_decoders/binary; done
for n in 2 8; do $sets --bundles $n --work holdout_python_source/binary; done
for n in 10 60; do
    TMPDIR=/dev/shm REBUNDLE_WORKER__SCRATCH=/var/tmp python bench/totals.py --seed $SEED --bundles $n --repeats 1
done
for n in 20 200; do python bench/daily.py --seed $SEED --bundles $n; done
```

The sets and the daily job have uneven bundles and 8 cores. The totals have even bundles, skewed keys and 4 cores. Only the sets run under catalog faults.

A ratio is the later commit's median wall time over that of 0.6.0, so less is better. It is bold where the ranges do not overlap.
With three runs each, chance alone parts the ranges in one row of ten. In both versions, some totals took about half a second longer in one run, with little or no more CPU time. The cause is unknown.

## Every run of f8560851, on seed 41873

| Work | Bundles | 0.6.0, s | New, s | Ratio | 0.6.0, CPU s | New, CPU s |
|---|--:|---|---|--:|---|---|
| `holdout_mixed` | 8 | 1.70, 1.94, 1.39 | 1.52, 1.38, 1.95 | 0.89 | 5.0, 6.3, 6.0 | 6.0, 5.2, 5.7 |
| `holdout_decoders` | 8 | 1.13, 1.15, 0.71 | 0.62, 0.65, 0.62 | **0.55** | 2.1, 2.4, 2.6 | 2.7, 2.3, 2.3 |
| `holdout_mixed` | 32 | 3.94, 3.56, 3.73 | 3.44, 3.18, 4.45 | 0.92 | 22.5, 22.6, 23.6 | 22.3, 18.2, 24.2 |
| `holdout_decoders` | 32 | 1.24, 1.37, 1.31 | 1.35, 1.59, 2.10 | 1.21 | 8.0, 9.3, 9.0 | 9.2, 7.7, 10.7 |
| `holdout_python_source` | 2 | 4.16, 3.42, 3.86 | 3.70, 4.03, 5.20 | 1.04 | 10.4, 15.3, 16.3 | 17.2, 13.2, 19.2 |
| `holdout_python_source` | 8 | 5.72, 5.27, 5.20 | 7.39, 4.54, 6.87 | 1.30 | 24.8, 24.9, 24.2 | 28.3, 23.8, 35.9 |
| Totals: `decoder` | 10 | 0.21, 0.19, 0.18 | 0.20, 0.70, 0.26 | 1.37 | 0.36, 0.30, 0.28 | 0.28, 0.32, 0.43 |
| Totals: `decoder_tokens` | 10 | 0.39, 0.90, 0.39 | 0.41, 0.43, 0.56 | 1.10 | 1.01, 0.93, 0.88 | 0.97, 0.91, 1.30 |
| Totals: `tokens` | 10 | 0.29, 0.26, 0.27 | 0.30, 0.28, 0.35 | 1.11 | 0.51, 0.51, 0.60 | 0.58, 0.51, 0.72 |
| Totals: `pools` | 10 | 0.20, 0.18, 0.20 | 0.19, 0.19, 0.25 | 0.95 | 0.34, 0.32, 0.31 | 0.30, 0.34, 0.45 |
| Totals: `minute_price` | 10 | 0.61, 0.52, 0.67 | 0.57, 0.52, 0.71 | 0.93 | 1.32, 1.24, 1.59 | 1.32, 1.21, 1.69 |
| Totals: `last_price` | 10 | 0.64, 0.49, 0.53 | 0.57, 0.53, 0.58 | 1.08 | 1.49, 1.12, 1.20 | 1.43, 1.22, 1.43 |
| Totals: `unnest` | 10 | 0.18, 0.18, 0.17 | 0.18, 0.16, 0.22 | 1.00 | 0.31, 0.28, 0.31 | 0.34, 0.31, 0.41 |
| Totals: `max_by` | 10 | 0.15, 0.13, 0.14 | 0.15, 0.15, 0.22 | 1.07 | 0.20, 0.20, 0.21 | 0.16, 0.15, 0.31 |
| Totals: `daily` | 10 | 0.17, 0.16, 0.18 | 0.16, 0.15, 0.21 | 0.94 | 0.19, 0.16, 0.18 | 0.18, 0.18, 0.25 |
| Totals: `distinct` | 10 | 0.73, 0.21, 0.22 | 0.22, 0.20, 0.26 | 1.00 | 0.36, 0.30, 0.38 | 0.39, 0.33, 0.43 |
| Totals: `many_keys` | 10 | 0.18, 0.21, 0.20 | 0.70, 0.20, 0.25 | 1.25 | 0.27, 0.32, 0.32 | 0.32, 0.28, 0.35 |
| Totals: `first_seen` | 10 | 0.27, 0.21, 0.22 | 0.25, 0.23, 0.30 | 1.14 | 0.39, 0.36, 0.36 | 0.41, 0.39, 0.49 |
| Totals: `balances` | 10 | 0.51, 0.95, 0.45 | 0.46, 0.46, 0.56 | 0.90 | 1.05, 0.90, 0.99 | 0.95, 0.92, 1.18 |
| Totals: `lag` | 10 | 0.33, 0.32, 0.80 | 0.32, 0.32, 0.38 | 0.97 | 0.61, 0.60, 0.58 | 0.54, 0.56, 0.71 |
| Totals: `one_key` | 10 | 0.30, 0.27, 0.25 | 0.26, 0.27, 0.32 | 1.00 | 0.45, 0.42, 0.40 | 0.44, 0.49, 0.50 |
| Totals: `decoder` | 60 | 0.48, 0.45, 0.51 | 0.47, 0.49, 0.60 | 1.02 | 1.31, 1.21, 1.38 | 1.29, 1.40, 1.60 |
| Totals: `decoder_tokens` | 60 | 1.11, 1.09, 1.24 | 1.17, 1.18, 1.28 | 1.06 | 3.73, 3.62, 4.10 | 3.92, 3.96, 4.40 |
| Totals: `tokens` | 60 | 0.58, 0.50, 0.63 | 0.53, 0.60, 0.62 | 1.03 | 1.75, 1.47, 1.86 | 1.51, 1.77, 1.90 |
| Totals: `pools` | 60 | 0.69, 0.57, 0.68 | 0.62, 0.60, 0.72 | 0.91 | 2.20, 1.78, 2.05 | 1.86, 1.91, 2.16 |
| Totals: `minute_price` | 60 | 4.12, 4.16, 3.62 | 3.32, 4.21, 4.03 | 0.98 | 9.55, 9.73, 9.79 | 8.80, 10.55, 10.95 |
| Totals: `last_price` | 60 | 3.38, 3.43, 3.61 | 3.04, 3.18, 3.83 | 0.93 | 9.13, 8.77, 9.42 | 8.06, 8.53, 9.03 |
| Totals: `unnest` | 60 | 0.45, 0.48, 0.45 | 0.41, 0.43, 0.53 | 0.96 | 1.43, 1.51, 1.44 | 1.23, 1.32, 1.61 |
| Totals: `max_by` | 60 | 0.33, 0.27, 0.29 | 0.31, 0.29, 0.35 | 1.07 | 0.91, 0.71, 0.78 | 0.82, 0.80, 0.95 |
| Totals: `daily` | 60 | 0.24, 0.22, 0.22 | 0.72, 0.24, 0.25 | 1.14 | 0.48, 0.43, 0.45 | 0.44, 0.46, 0.53 |
| Totals: `distinct` | 60 | 1.04, 0.50, 0.46 | 0.97, 0.50, 0.57 | 1.14 | 1.40, 1.27, 1.19 | 1.17, 1.11, 1.43 |
| Totals: `many_keys` | 60 | 0.49, 0.48, 0.50 | 0.43, 0.50, 0.48 | 0.98 | 1.24, 1.13, 1.23 | 1.13, 1.31, 1.20 |
| Totals: `first_seen` | 60 | 0.71, 0.69, 0.68 | 0.63, 0.66, 0.76 | 0.96 | 2.00, 1.87, 1.86 | 1.66, 1.86, 2.18 |
| Totals: `balances` | 60 | 1.89, 1.98, 1.96 | 1.88, 1.98, 2.06 | 1.01 | 5.44, 5.55, 5.52 | 5.21, 5.69, 5.67 |
| Totals: `lag` | 60 | 1.02, 1.03, 1.05 | 1.00, 1.02, 1.12 | 0.99 | 2.62, 2.72, 2.61 | 2.61, 2.64, 2.97 |
| Totals: `one_key` | 60 | 0.71, 0.76, 0.76 | 0.73, 1.32, 0.88 | 1.16 | 1.66, 1.77, 1.73 | 1.62, 1.85, 2.11 |
| Daily: `import` | 20 | 0.79, 0.79, 0.74 | 0.91, 0.98, 0.98 | **1.24** | | |
| Daily: `lookup` | 20 | 0.11, 0.11, 0.11 | 0.11, 0.12, 0.12 | 1.09 | | |
| Daily: `moves` | 20 | 0.12, 0.13, 0.13 | 0.12, 0.13, 0.14 | 1.00 | | |
| Daily: `named` | 20 | 0.24, 0.27, 0.25 | 0.25, 0.26, 0.27 | 1.04 | | |
| Daily: `totals` | 20 | 0.10, 0.11, 0.10 | 0.12, 0.10, 0.13 | 1.20 | | |
| Daily: `append` | 20 | 0.39, 0.40, 0.42 | 0.48, 0.52, 0.55 | **1.30** | | |
| Daily: `refresh` | 20 | 0.43, 0.47, 0.47 | 0.45, 0.45, 0.52 | 0.96 | | |
| Daily: `import` | 200 | 6.18, 6.46, 6.48 | 7.59, 8.09, 8.56 | **1.25** | | |
| Daily: `lookup` | 200 | 0.14, 0.13, 0.14 | 0.13, 0.14, 0.15 | 1.00 | | |
| Daily: `moves` | 200 | 0.47, 0.50, 0.46 | 0.38, 0.48, 0.50 | 1.02 | | |
| Daily: `named` | 200 | 1.04, 1.17, 1.13 | 1.00, 1.08, 1.25 | 0.96 | | |
| Daily: `totals` | 200 | 0.25, 0.29, 0.27 | 0.20, 0.26, 0.28 | 0.96 | | |
| Daily: `append` | 200 | 0.39, 0.39, 0.39 | 0.43, 0.44, 0.52 | **1.13** | | |
| Daily: `refresh` | 200 | 0.64, 0.69, 0.57 | 0.62, 0.63, 0.71 | 0.98 | | |
| The sum of the fifteen totals | 10 | 5.16, 5.18, 4.87 | 4.94, 4.79, 5.43 | 0.96 | 8.86, 7.96, 8.59 | 8.61, 8.12, 10.65 |
| The sum of the fifteen totals | 60 | 17.24, 16.61, 16.66 | 16.23, 17.20, 18.08 | 1.03 | 44.85, 43.54, 45.41 | 41.33, 45.16, 48.69 |
| The sum of the three daily runs | 20 | 0.46, 0.51, 0.48 | 0.49, 0.49, 0.54 | 1.02 | | |
| The sum of the three daily runs | 200 | 1.76, 1.96, 1.86 | 1.58, 1.82, 2.03 | 0.98 | | |

## Earlier commits

These took turns with 0.6.0 in the same way, by the commands below. Neither has the comparison of exports by value.

### Larger, on 055479b5

```sh
bench/run --seed 30911 --peers --ways --repeats 1 --bundles 24 --work dozen holdout_mixed/binary holdout_decoders/binary
bench/run --seed 30911 --peers --ways --repeats 1 --bundles 8 --warm-ups 0 --work holdout_python_source/binary
TMPDIR=/dev/shm bench/run totals --seed 30911 --bundles 80 --repeats 1
```

| Work | 0.6.0, s | 055479b5, s | 0.6.0, CPU s | 055479b5, CPU s |
|---|---|---|---|---|
| `dozen` | 1.04, 1.00, 0.95 | 0.94, 1.57, 1.62 | 5.5, 5.4, 5.4 | 5.3, 6.1, 6.4 |
| `holdout_mixed` | 1.56, 1.65, 1.57 | 2.18, 1.46, 1.87 | 10.1, 11.2, 10.2 | 10.9, 9.3, 12.3 |
| `holdout_decoders` | 0.99, 0.90, 1.01 | 1.08, 0.99, 1.17 | 6.2, 5.5, 6.5 | 7.2, 6.0, 7.2 |
| `holdout_python_source` | 4.94, 5.23, 4.75 | 5.48, 5.58, 5.93 | 24.8, 24.8, 26.3 | 29.2, 27.0, 33.8 |
| `decoder` | 0.51, 0.55, 0.64 | 0.62, 0.55, 0.55 | 1.5, 1.7, 1.9 | 1.9, 1.7, 1.7 |
| `decoder_tokens` | 1.35, 1.46, 1.64 | 1.51, 1.71, 1.44 | 4.7, 5.2, 5.6 | 5.2, 6.0, 5.1 |
| `tokens` | 0.57, 0.68, 0.65 | 0.70, 0.69, 0.64 | 1.8, 2.1, 2.0 | 2.1, 2.1, 2.0 |
| `pools` | 0.82, 0.85, 0.86 | 0.96, 0.78, 0.76 | 2.7, 2.8, 2.9 | 3.3, 2.4, 2.5 |

The medians of the four sets are 57, 19, 9 and 13% slower, with 7 to 18% more CPU time. Only Python's ranges do not overlap.

055479b5 refused `minute_price` each time, so the later totals were not timed. Its spills went to the RAM disk, where they
[count as the slot's memory](bugs/ram-disk-files-escape-the-slots-memory.md). With its scratch folder on a disk it passes.

### Small, on 131a4597

```sh
bench/run --seed 27109 --work mixed/binary dozen --bundles 12 --peers --ways --repeats 1 --warm-ups 0
TMPDIR=/dev/shm bench/run totals --seed 27109 --bundles 20 --repeats 1
```

| Seconds | 0.6.0 | 131a4597 |
|---|---|---|
| `dozen` | 1.29, 1.11, 1.17 | 0.50, 0.71, 0.62 |
| `mixed/binary` | 2.35, 2.53, 2.48 | 1.58, 2.37, 2.56 |
| `tokens` | 0.39, 0.42, 0.48 | 0.61, 0.51, 0.34 |
| `pools` | 0.34, 0.39, 0.41 | 0.58, 0.48, 0.33 |
| `minute_price` | 1.38, 1.59, 1.80 | 2.53, 1.76, 1.32 |
| `distinct` | 0.33, 0.37, 0.35 | 0.50, 0.46, 0.34 |
| `balances` | 0.90, 0.88, 1.01 | 1.42, 1.17, 0.82 |

These five totals are among the worst of fifteen. Their medians are 11 to 31% slower, but each range overlaps that of 0.6.0, and
DuckDB's times beside them moved too: 0.52 to 0.98 s for `balances`. So the runs are too short to show a cost, or to rule one out.
No fix aimed at the dozen's gain, and its cause is unknown.
