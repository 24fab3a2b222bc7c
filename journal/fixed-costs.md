# What a run costs besides its rows

A lone realistic decoder over 24 bundles was slower than Polars, and we blamed the run's fixed cost.
Figures are from an 8-core VM, with six slots and two cores for the stand-in.

A run of one tiny bundle takes 53 ms from start to exit. `v3_swaps` over 405 MB takes 350 ms. By a
profile of the whole machine in steps of 5 ms:

| Stage | ms |
|---|--:|
| The command starts | 12 to 20 |
| Reserve, describe, check, record, open | 30 |
| Each slot plans | 5 |
| First bytes: twelve tasks ask the stand-in for 200 MB at once | 65 |
| Computing, with the stand-in's two cores often full | 275 |
| Commit, settle, and the command's exit | 15 |

So the control plane is a sixth of it. The rest is the data path, and a stand-in that takes about a CPU
second for each GB.

| Tried | Result |
|---|---|
| **A worker on one thread** | Its own CPU in the dozen fell from 0.30 s to 0.20, of 10.4 (medians of ten) |
| Commands on one thread and small pages (ef24fa5) | Some starts had taken 35 to 65 ms, nearly all of it clearing huge pages. But a tiny run took 53 ms with it and 56 without. Removed |
| [Fewer requests at the end of short runs](pacing.md#short-runs-that-end-together) | A fifth of a short dozen |
| Gathering a burst's submits for 70 or 120 ms, not 90 | In virtual time, each is better at some sizes and worse at others |

Not built:

- **One DataFusion session for all runs.** Planning is 7% of the realistic dozen's CPU, about 12 ms a
  plan on a loaded machine. The session is 8% of that, parsing 12% and optimising a third. Only sending
  the checked plan to the slots would save much, and every node and function of ours would need a codec.
- **A cheaper watchdog.** Reading `/proc` is about 1% of the dozen.
- **Holding back a waiting task's reads** until the running one has its first bytes. It could save half
  of the 65 ms here, and would cost a distant store two round trips.
