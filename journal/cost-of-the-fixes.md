# What the fixes since 0.2.0 cost

SQL on binary columns costs what it did. Python, SQL on hex text, and SQL that is keyed by a hash alone are slower.
The fixes stay, and nothing was tuned. [Performance](older-figures.md#releases-030-and-050) has the commands and the latest runs of each work.

## 0.5.0

| Work | 0.2.0, s | 0.5.0, s | Times as long | CPU s, before and after | MB read, before and after |
|---|--:|--:|--:|---|---|
| The dozen | 4.88 | 4.99 | 1.02 | 37.9, 36.3 | 3,457, 3,589 |
| C, in Python | 5.03 | 19.22 | 3.82 | 37.2, 144.0 | 2,510, 3,706 |
| One small bundle | 0.049 | 0.068 | 1.38 | | |

These are medians of three, and nothing else was timed again. The dozen's ranges overlap.

C's median is 11% above 0.3.0's, with 9% more CPU time and bytes read, while 0.2.0's did not move. But the two did not
take turns, and their ranges overlap: 17.67 to 19.69 s against 17.30 to 18.91 s. So a further cost is possible, and not shown.

One small run of 0.5.0 took 0.576 s, with no more CPU time than the others. The cause is not known.

## 0.3.0

| Work | 0.2.0, s | 0.3.0, s | Times as long | CPU s, before and after | MB read, before and after |
|---|--:|--:|--:|---|---|
| The dozen | 5.17 | 5.29 | 1.02 | 39.1, 36.7 | 3,507, 3,141 |
| Realistic twelve, cryo's files | 2.68 | 2.32 | 0.87 | 18.1, 16.9 | 2,341, 1,720 |
| Realistic twelve, hex | 3.67 | 4.06 | 1.11 | 26.6, 27.9 | 2,695, 5,055 |
| Held-out twelve, cryo's files | 3.82 | 3.72 | 0.97 | 27.1, 26.4 | 2,060, 2,124 |
| Held-out twelve, hex | 6.69 | 9.74 | 1.46 | 50.9, 69.8 | 4,398, 9,184 |
| C, in Python | 5.02 | 17.37 | 3.46 | 37.2, 132.1 | 2,533, 3,386 |
| C with the defaults | 5.02 | 18.98 | 3.78 | 37.2, 145.1 | 2,533, 2,210 |
| A group by hash | 1.03 | 1.62 | 1.57 | 4.2, 5.2 | |
| The same, 30 ms from its store | 1.35 | 3.33 | 2.47 | 4.2, 5.5 | |
| One small bundle | 0.044 | 0.067 | 1.52 | | |

These are medians of three. On both binary sets the releases' ranges overlap. The dozen's nearly do, and it uses less CPU time.
In every other row, each run of 0.3.0 was slower than each of 0.2.0.

## Causes

No fix was timed by itself, and nothing was profiled. So these are readings of 0.3.0's figures.

- **Python** takes 0.8 to 0.9 s more CPU time for each of 120 bundles. That fits [a new process for every task](python-cuts.md#state),
  with pandas imported in each. It should weigh less on larger bundles, and without pandas.
- **`BATCH_ROWS` and `STATEFUL = False`** together save only 8% here. They spare calls, but each piece of a split bundle
  starts another process.
- **Hex text** is read about twice as much as before: 1.9 and 2.1 times the bytes. The cause is not known.
- **A group by hash** waits for [the check of every hash](bugs/hash-in-two-bundles.md) at submit. No decoder of the dozen
  or of either set is keyed by a hash alone, so those rows leave that check out.

## Method

Release builds of 4119fee (0.2.0) and of c47a66f (0.3.0) took turns on one machine, three times each.
Later 4119fee and 2794b16 (0.5.0) did the same on a machine of the same kind. Each turn started new clusters,
and did each work once untimed and once timed, from submit to done. Every timed run's rows were checked, except those of the
group by hash on the distant store. Each release ran its own `bench/` and examples.

Fixes after those commits are not in their figures. Nor are MinIO, many machines, the dozen on a distant store, imports, reruns
that keep files, takeovers or memory. [Older figures](older-figures.md#release-020) has what the manual said of 0.2.0.
