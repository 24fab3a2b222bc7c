# The time that CI takes

`.ci/run` took 27 minutes on 32 cores for 0.5.0, with 1,682 tests. At 706d649e it took 11 min 30 s with 1,870: 6 min 57 s to build
from an empty `target/`, and 4 min 30 s to test. That is one run, on another machine, with the crates and tools already downloaded.

## Where it went

| Cause | Measured | Change |
|---|---|---|
| Clippy ran first, and optimised every macro and C library | 2 min 47 s, 23 CPU minutes | It has its own unoptimised profile, and runs beside the tests |
| Tools were installed before the build | Not timed | They are installed during it |
| `rebundle-sql` had about 35 copies of sqlparser's walk | 271 s, of which 130 on one core | All go through two `dyn` visitors |
| Examples were built, though no test runs them | Over 4 CPU minutes for one | Only Clippy checks them |
| Four cluster tests ran at once, and one test took the whole machine | The rest, about 15 minutes | As many run as there are cores |

The gains were not timed one by one. Each test's time is in `target/nextest/default/junit.xml`. The longest is the
[black box](black-box-test.md), at 256 s.

## What a full machine showed

The limit of four had hidden tests that raced the clock. Those now assert the path taken: a count of polls or of hedged
requests, a logged cause, or an exact time on a virtual clock. Functions wait at a gate. [Changed tests](changed-tests.md) has the check.

- With 32,768 pids, a full machine reuses one within seconds. Tests that waited for a process to go found a stranger, so they
  compare start times. The first fix then took a test's new child for a dead process with the same pid.
- Beside a load of 150 to 270, the black box passed its 480 s, and an import of 42,000 files its 180 s. Their limits stay. All
  other tests run under `nice`, and the import lost a quadratic loop that took a quarter of the command's time.

## The disk was the limit

With 1,380 cluster tests, the tests took 1,651 s, and the black box passed its 480 s. A sample of 39 showed where that went.

| For each cluster test | |
|---|--:|
| CPU, of all its processes | 3 s |
| Flushes of the disk, nearly all the stand-in's two for each write | 1,400 to 2,900 |
| Discards, since a file that was synced has blocks to free | About as many |
| Time for which the disk was busy, at its quickest | 0.2 to 0.5 s |

So the suite needed about 130 s of 32 cores, and 700 s of the one disk. A sync took 0.4 ms on the quiet disk and 4 to 7 ms beside builds.
Half of a short test's writes are the probes with which nodes try their store. The black box is a chain of 4,000 calls, each of which waited
in that queue, where `nice` gives no lead.

No test can see a sync, since a killed process leaves its pages with the kernel. So a test build of the stand-in skips them when nextest asks.
The test that [traces the syncs](store-stand-in.md#testing-the-syncs-86a43f5) keeps them. One run each, at a load of 65 to 95.
The black box's first run also had a smaller share of the CPU, so not all of its gain is the disk's.

| | With syncs | Without |
|---|--:|--:|
| 28 short tests, 16 at once: their seconds, added up | 136 | 94 |
| The black box, in seconds | 349 | 236 |
| Its calm opening | 195 | 105 |

Its audit now reads runs, jobs and tables side by side, in 16 s where it took about 35. Its report gives the seconds of each phase.

| Not chosen | Why |
|---|---|
| Every test's folder on a RAM disk | There a worker keeps no cache, and a spill counts as memory. Tests would check other defaults than users get |
| Sixteen of the 32 places for the black box | It was tried. It idled half of the machine, and the other tests' syncs were still in its way |
| Fewer probes | They are what finds a store that cannot fence |

**Wrong guesses.** The workers' cache syncs nothing and keeps no file under 512 KiB, so few tests touch it. The window on transfers did not keep
the black box from its splits. The release before was not measured again, so how much of the slowdown was a slower disk is not known.

## Not tried

- Dependencies at a lower `opt-level`. They are about half of a cold build, but the tests run real clusters on them.
- Dropping the `iceberg` crate, which builds a second Arrow and Parquet in about 250 s. The black box uses it as an outside reader.
- Running the black box's opening episodes, two minutes in a row, beside each other. That would change a fault test's workload.
