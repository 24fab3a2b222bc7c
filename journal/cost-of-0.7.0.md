# What the fixes of 0.7.0 cost

15eb7c7e (0.6.0) and a later commit took turns three times on an idle machine with 32 AMD EPYC cores. Every run's rows were checked.
Neither later commit has the comparison of exports by value, for which an import decodes every value. No import or refresh was timed.

## Larger, on 055479b5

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

## Small, on 131a4597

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

An independent test timed one total of 1.5 million groups that a `WITH` reads twice, on a busy machine: 11 s, against 1 s in 0.6.0.
