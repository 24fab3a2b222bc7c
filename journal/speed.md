# Speed of the whole path

The current figures are in [docs/reference/performance.md](../docs/reference/performance.md). The levers that won are
in [parquet-path.md](parquet-path.md), [slot-speed.md](slot-speed.md),
[abi-functions.md](abi-functions.md) and [sharing-scans.md](sharing-scans.md). This entry is about
the first measurements of all of them together, in release builds, and about five more levers.
**None of the five was kept.**

A second round followed, in [sieves.md](sieves.md), [python-speed.md](python-speed.md) and
[operator-speed.md](operator-speed.md). [Its results](#the-second-round) are near the end.

Everything else but the replaced figures was measured on bceb564. The levers were switches in a trial
build, chosen at run time on one running cluster, and were never merged.

## Where the wall time goes

Development builds on small chains had shown about 3 of 8 cores busy, and a job that read 1.7 times
its source. Neither held at full size.

- **The slots were waiting for a processor, not for work.** By the kernel's scheduler statistics,
  through job A on a loaded machine, about 3.8 slots were running and 4.2 were runnable. On a machine
  with nothing else to do, 7.2 to 7.8 were running.
- **Job A reads 3,600 MB of a 3.2 GiB source**, so splits read little again. The dozen read 4,212 MB.
- **What is lost is the start and the tail.** Slots running, in steps of 0.2 s, for job A on 100
  bundles: 3.7 7.3 7.6 7.6 7.6 7.2 4.3 7.5 0.8. The dip is probably the wait until the hot bundle
  has been split. That and the two ends are about a fifth of a run of 1.7 s.
- **Job C was different.** Its slots did almost nothing for the first 1.6 s of 7.0, and it took 37
  CPU seconds where job A took 11. The start-up of Python has been shortened since (6d386ae).

## Where the CPU goes

Percent of the samples in workers, scheduler and catalog, from `perf record`, on 100 bundles on an
otherwise idle machine. This build had thin LTO and both kinds of warming, which are described below.
A blank was not among the largest entries.

| | A | B | The dozen |
|---|---|---|---|
| zstd, decompressing | 24 | 37 | 10 |
| `memmove` and `memset` | 8 | 4 | 9 |
| The writer's dictionaries | 9 | | 11 |
| Picking ABI fields, and numbers to doubles | 6 | 4 | 10 |
| zstd, compressing | 3 | | 4 |
| The kernel | 10 | 9 | 8 |

After zstd the profile is flat. On the loaded machine it was not: single load instructions took 5%
and 9% of job B, as they followed views and lengths into pages that had left the cache. There a
dependent read of 32 MiB took 250 ns, and reading it in order took 5 to 9 ns a cache line. The first
three levers follow from that.

## Levers

CPU seconds on 100 bundles, in three rounds on the idle machine. It is a virtual machine, and its
host was not idle: the unchanged build took 32.8 s for the dozen in the first round and 52.7 s in the
third. The second round ran in reverse order.

| Rows in a batch | Warming | A | B | The dozen |
|---|---|---|---|---|
| **8,192** | **none** | 9.2, 13.5, 13.4 | 6.0, 8.6, 9.3 | 32.8, 46.7, 52.7 |
| 8,192 | pages | 9.1, 10.4, 15.8 | 6.4, 7.3, 11.1 | 31.9, 37.0, 59.2 |
| 8,192 | both | 8.5, 10.4, 15.9 | 5.8, 7.5, 10.7 | 31.4, 35.3, 55.8 |
| 2,048 | both | 9.7, 12.3, 15.8 | 6.8, 9.9, 11.8 | 35.7, 50.1, 56.4 |
| 4,096 | both | 10.1, 13.8, 16.5 | 7.6, 10.5, 11.3 | 41.4, 46.7, 56.8 |
| 16,384 | both | 11.4, 12.5, 13.5 | 7.6, 8.7, 9.6 | 36.8, 43.0, 49.7 |
| 32,768 | dictionaries | 10.1, 13.1, 14.0 | 7.3, 8.6, 8.8 | 38.7, 43.4, 52.0 |
| 32,768, given to functions 4,096 at a time | dictionaries | 10.6, 13.1, 13.0 | 7.3, 9.5, 10.0 | 36.8, 49.1, 51.9 |

1. **Warming pages**: reading one byte of each cache line of a batch's part of a page, before it is
   decoded.
2. **Warming dictionaries**: the same for the writer's table, before a round of lookups. Both looked
   like gains in two rounds of three, so they were run again on two clusters at the same moment, one
   with them and one without, swapping four times on 50 bundles. The means were 3.5 against 3.6 s
   for A, 2.45 against 2.65 for B, and 13.7 against 13.8 for the dozen. One slow run makes most of
   that difference, so it does not pay for the code.
3. **Batches that fit the cache, or that take a page whole.** No size beat 8,192 in every round.
4. **Never giving memory back** (`MIMALLOC_PURGE_DELAY=-1`). Clearing pages had been 4.5% of the
   dozen on the loaded machine. Kernel time was 2.5, 2.0 and 2.7 s, against 2.2, 2.7 and 3.3. That is
   about 1% of the run, for a slot that would keep its peak for good.
5. **Thin LTO with four codegen units.** The dozen took 38.9, 44.8 and 43.2 s, inside the range
   without it. A clean build took 295 s instead of 263. The release profile stays Cargo's default.

## Replaced figures

a09e169 and c4ac944 were timed in turn on seed 9203, on a machine that ran nothing else. The manual has
c4ac944's runs. Nothing between the two was meant to move these works.

| Work, at a09e169 | Wall s | Polars | Times as fast | At c4ac944 |
|---|---|---|---|---|
| The dozen | 9.19, 10.09, 9.70, 9.40, 9.20, 10.17 | 25.83, 24.18, 25.06, 24.69, 24.30, 27.04 | 2.60 | 2.64 |
| A | 2.75, 2.88, 2.53, 2.61, 2.79, 2.69 | 3.79, 3.99, 3.84, 3.96, 3.62, 3.69 | 1.40 | 1.37 |
| B | 1.79, 2.70, 1.60, 1.68, 1.71, 1.94 | 1.91, 2.35, 1.75, 2.25, 2.15, 2.13 | 1.22 | 0.97 |
| C | 5.15, 5.58, 5.63, 5.38, 6.35, 6.94 | 5.77, 5.58, 5.34, 5.41, 6.54, 6.01 | 1.01 | 1.12 |

B's CPU time is the same in both, 12.3 and 12.2 s, and its wall time varies by over half in each. So its
fall may be noise, but six runs cannot show that. In c4ac944's last two runs of the dozen and of C,
Polars was slow too, though by less.

They replaced these, on seed 8191, of 05f2dcd for A and B and 1d67a98 for the others:

| Work | Our median | Polars | Times as fast |
|---|---|---|---|
| The dozen | 10.57 | 27.50, 28.16, 25.18 | 2.60 |
| A | 2.73 | 3.91, 3.61, 4.12, 4.11, 4.04 | 1.48 |
| B | 1.67 | 2.04, 1.83, 1.98, 1.96, 1.98 | 1.19 |
| C | 5.68 | 5.90, 5.99, 6.46, 6.14, 5.68 | 1.05 |

These were the figures against Polars until a quiet machine gave others. They are from 4c55218 with
`--seed 11 --bundles 100 --hot-share 0.02` (35.2 million logs in 1.8 GiB), on a 32-core EPYC virtual
machine with a load average of 60 to 90.

| Work | Against | Times as fast | Range of the pairs | By CPU time | Goal, as it seemed then |
|---|---|---|---|---|---|
| The dozen | Polars | 2.67 | 2.36 to 2.81 | 3.07 | 2.5: met, but not in the worst pair |
| A | Polars | 2.26 | 1.81 to 2.55 | 1.47 | 1.5: met |
| B | Polars | 1.50 | 1.40 to 1.52 | 1.15 | 1.5: **on the line**, and missed in two pairs of three |
| C | Polars | 1.35 | 1.23 to 1.35 | 1.00 | 1.0: met |

| Work | Engine | Wall s | Median | CPU s | Output MB | Read MB |
|---|---|---|---|---|---|---|
| The dozen | rebundle | 6.30, 6.60, 7.44 | 6.60 | 44.4 | 4,166 | 3,421 |
| | `polars` | 17.46, 18.56, 17.60 | 17.60 | 136.1 | 3,954 | |
| A | rebundle | 2.23, 2.66, 2.08 | 2.23 | 13.2 | 904 | 2,114 |
| | `polars` | 5.70, 5.04, 3.77 | 5.04 | 19.4 | 855 | |
| B | rebundle | 1.79, 1.51, 1.68 | 1.68 | 8.6 | 241 | 2,088 |
| | `polars` | 2.52, 2.11, 2.55 | 2.52 | 9.9 | 233 | |
| C | rebundle | 4.91, 4.97, 5.09 | 4.97 | 33.8 | 904 | 2,097 |
| | `polars` | 6.04, 6.69, 6.69 | 6.69 | 33.8 | 854 | |

The dozen read 1.62 times what A read.

At the default size on the quiet machine (57af0cb, seed 4711), the dozen held at 2.65, but A fell to
1.15, B to 0.85 and C to 0.75. The Polars pool had kept 4 to 5 cores busy in those three, and now kept
7 to 8, so most of the old lead was probably its wait for two hot files. The ratios by CPU time fell
too, by 13% to 18%. The machine, size, seed and commit all changed at once, so the causes were not
told apart.

On that quiet machine the dozen took 9.72 s against Polars' 25.78, A 3.32 against 3.82, B 2.41 against
2.04, and C 7.94 against 5.92. On the loaded one, A and B were 5.39 and 4.28 times as fast as Spark, and
the dozen 2.63 times as fast as Polars reading once. Without shared scans, one run of the dozen there
took 16.55 s and 115.8 CPU seconds, and read 26,146 MB: sharing made it 2.5 times as fast.

## The commands

`query` and `import` were the worst in the wide table, so they were profiled without the proxy, on 8.5
million logs in 450 MiB.

- **`import`** spent over 10 s in the kernel. `object_store` streams a local file 8 KiB at a time, each
  piece through the blocking pool, and a file is streamed twice: for its hash and for its upload.
  Pieces of 1 MiB took it from 4.67, 4.28 and 4.52 s to 0.37, 0.40 and 0.40 s (e0c7a1c; development
  builds, alternated).
- **`query`** was not 14 times slower than DuckDB by its own doing: most of that was the proxy, which
  is written in Python and which DuckDB does not pass through. Directly it took 0.12 to 0.28 s, of which
  0.06 is starting and asking the catalog, against DuckDB's 0.03 to 0.11 s in a running process. On a
  loaded machine half of its profile was the kernel clearing huge pages for mimalloc. Turning those
  off cut kernel time there by two thirds, but was slower on a quiet machine (0.16 to 0.20 s), so it
  was left alone.

## The second round

The code before it (972417f) and most of the way through (5742e5e), in turn on a quiet machine, on
seed 902. Each figure is the median of two runs, beside Polars. The third turn had a busy host.

| Times as fast as Polars | Before | After |
|---|---|---|
| A | 1.37, 1.29, 1.27 | 1.35, 1.12, 1.37 |
| B | 1.02, 0.91, 0.94 | 1.13, 1.24, 1.24 |
| C | 0.82, 0.78, 1.03 | 1.04, 1.06, 1.14 |

**A did not gain here**, although the reader and the writer had each shown a gain of a tenth or more
where they were developed. That machine has a newer processor, and its caches were fought over by other
work. Both changes spend instructions to save misses, so they probably gain least where misses are
cheap. Three later sets of three runs of bb621af gave 1.48, 1.37 and 1.45, and the final one 1.38. The
dozen did not gain either: 2.65 before and 2.53 after, on different seeds and not in turn.

One more lever failed. The stand-in copies an upload's parts into one file when it is completed, at the
very end of a run. Joining them as they come gave 1.63 s for A against 1.64, and 1.08 s for one hot
bundle against 1.06, so it was not merged.

## The baseline, measured again

The comparisons with `baseline` at b4ed77e were taken while its cluster had
[one Tokio thread in each process](query-speed.md). Both sets are from quiet machines of one kind.

| Times as fast | b4ed77e, seed 2027 | 1d67a98 and 05f2dcd, seed 8191 |
|---|---|---|
| The dozen, against `baseline` | 1.12 | 1.05 |
| A | 1.18 | 1.19 |
| B | 1.37 | 1.34 |
| The dozen, against Polars | 2.53 | 2.60 |
| A | 1.38 | 1.48 |
| B | 1.12 | 1.19 |

The fault seems to have flattered only the dozen, which now takes the same CPU time as the baseline's:
81.1 s against 81.5. So the work since then has made single runs faster, and the dozen hardly at all.
Each new ratio against Polars lies inside the old range of pairs, and is no evidence of a gain.

A first set of A and B, at 1d67a98, hit a time limit in its last turn, before it printed its table. It
was run again for that reason alone.

`bench/run wide` at 05f2dcd, on half of a family 25 machine whose other half was busy, was worse than the
published run in three rows: `by_hash` took 0.62 s against its peer's 0.52, `aggregate` was level at
0.30, and `query` took 0.31 against 0.10. It was run again because SQL's plans had changed.

The published run's small SQL cases took 60 to 110 ms, where 05f2dcd had taken 40 to 70 on the other machine. That was the
machine and not the new rules: on one machine, in 15 alternated runs of each of six kinds, the medians of
24b59d8 and d1f104d differed by at most 7 ms, and that in the newer one's favour.

## Not tried

- Evaluating a match or a field once for all the functions of a shared scan. Three of the dozen
  decode the same event.
- Splitting a hot bundle before slots fall idle. Alone, one of 400 MB takes 1.06 s for 2 CPU seconds on
  8 slots.
- Keeping a reply's pieces as they arrive, which would spare one copy of the source: 1.5% of B.

## Wrong guesses

- **That idle slots and repeated reads were the problem.** They came from a loaded machine and a
  tiny chain.
- **That `nice` gives a benchmark its cores.** With the kernel's autogroups on, it only ranks the
  processes of one session.
- **That a profile from a loaded machine shows what to fix.** It showed the neighbours' use of the
  cache.
- **That variants can be compared one after another on an idle virtual machine.** Its speed drifted
  by 60% in a quarter of an hour. Only variants that run at the same moment can be told apart.
- **That a gain on a loaded machine carries over to a quiet one.** The same mistake twice: job A's
  quarter shrank to nothing that the quiet machine could show.
