# Why `query` was 18 times slower than DuckDB

`bench/run wide` gave `query` 0.90 s on 8.9 million logs, against DuckDB's 0.05, and `import` 1.96 s. By
hand, on another machine, the same query took 0.12 s.

All figures here are from release builds on a quiet VM with 32 AMD EPYC (family 25) cores, of which the
commands had 24.

## It ran on one thread (317b065)

On one machine and in one hour, the benchmark gave 0.95 s, and a script that started the same cluster and
the same command gave 0.20 s. So the cause was in the benchmark. Its pool of peers set
`TOKIO_WORKER_THREADS=1` for Polars, and left it in the environment of every later child.

| Seconds | With the variable | Without |
|---|--:|--:|
| `query` | 0.96 | 0.20 |
| `import` | 1.96 | 0.45 |
| `export` | 0.27 | 0.08 |
| `verify` | 0.17 | 0.06 |

Our cluster starts before the pool, so runs were not affected. **The cluster of `--baseline` starts after
it**, so each of its processes, the store too, had one Tokio thread. A comparison with the baseline that
was taken beside a Polars peer before this commit may flatter the newer build.

## Equal rows for each thread (01f4b23)

Files were dealt out by count, though the largest is three times the mean. Now each thread gets the same
number of rows, and a table of one file uses them all. Three alternated benchmarks, each a median of three:

| | By files | By rows |
|---|---|---|
| Near store | 0.20, 0.21, 0.17 | 0.17, 0.19, 0.17 |
| With 30 ms a request | 0.28, 0.30, 0.28 | 0.26, 0.26, 0.25 |

The first row's gain is within the noise.

## What did not help

Each was tried by a switch in a throwaway build, before the rows were evened out.

| | `query` | `import` |
|---|--:|--:|
| As it is | 0.20 to 0.24 | 0.42 to 0.44 |
| No huge pages | 0.22 to 0.29 | 0.54 to 0.59 |
| 8 MiB for each scan, not 64 | 0.20 to 0.24 | 1.01 to 1.05 |
| 8 threads, or 8 files at once | 0.17 to 0.24 | 0.54 to 0.58 |

## What is left

`query` is still over three times slower than DuckDB's 0.05 s. Hashing and comparing addresses, which the
reader has just expanded from a dictionary, is nearly half of its CPU time. The peer is timed in a process
that has run the query before: its first time took 0.16 to 0.22 s.

## A second look, with no change

On a quiet machine of the same kind, six runs of a09e169 and 7d617cc on 9.5 million logs took 0.16 to
0.18 s, against DuckDB's 0.04 to 0.06. To see where that goes, a09e169 ran on 11 cores of a loaded family 26
machine. These are medians of 15, taken in turn:

| | Wall s | User CPU s |
|---|--:|--:|
| A query that reads nothing | 0.018 | 0.00 |
| `count(address)`, which only reads | 0.053 | 0.14 |
| The whole query | 0.110 | 0.46 |
| The same without huge pages | 0.140 | 0.47 |
| DuckDB, already running, on local files | 0.047 | 0.35, with the kernel's |

So starting and reading from the store already take as long as all of DuckDB's query, and the aggregate is
the other half. Grouping by a dictionary's codes would shorten that half, but the reader would have to give
dictionaries, and every expression and operator to take them. That was not tried. Exiting takes 8 ms after
the first row is printed.

## Wrong guesses

- **That the VM was slow to back fresh memory.** The query touches 450 MB, and on a loaded machine half of
  its profile was the kernel clearing pages. On the quiet one, touching 400 MB took 0.04 s.
- **That uneven files were most of the remaining 0.2 s**, since 4 threads were nearly as fast as 24.
