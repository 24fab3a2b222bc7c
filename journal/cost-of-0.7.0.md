# What the fixes of 0.7.0 cost

15eb7c7e (0.6.0) and 131a4597 took turns three times on an idle machine with 32 AMD EPYC cores, with no untimed round. Every run's rows
were checked. 131a4597 lacks the later fixes to totals, reorgs and ordered output. No Python function, refresh or large table was timed.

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
