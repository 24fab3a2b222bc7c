# The cost of many refreshes

**Problem.** A refresh [cost more than the last](bugs/each-refresh-costs-more-than-the-last.md). The aim is at most twice the first cost after a year of daily jobs, or a week of following. Both add about 365 bundles. A follower writes its last bundle again and again, so only its snapshots grew faster than that.

## The catalog's records

In a profile at 300 refreshes, 55% of the catalog's CPU time was in single reads of the state. Most were of four kinds of record, which hardly ever change: a run's holes, its provenance, a remake, and an append's chains.

**Choice.** The core names such reads with `find_shared`, and the server keeps their decoded records. An entry is used only if its key's last write was durable before the reader began. So it needs no knowledge of which records change, and the loop and every snapshot share it.

These are for four tables: a copy of an import, two more levels and a total. The machine was busy, and the same step varied by a fifth.

| Build | The catalog's CPU seconds, at first | Later | After so many |
|---|---|---|---|
| Before, optimised | 0.22 | 1.22 | 350 |
| With kept records and merging in place, a test build | 0.22 | 0.45 | 265 |
| Also without copies of them, a test build | 0.22 | 0.38 | 265 |
| With shared lists for pages too, a test build | 0.20 | 0.33 to 0.45 | 300 to 375 |

In the last of those, the command took 1.0 s at first and 1.2 s at the end. What still grows is work in memory for each earlier run, and the manifest of a table's last 500 bundles. The first refresh after a takeover reads all the records again.

None of the other options was built.

| Option | Why it lost |
|---|---|
| Fold old refreshes into one extent | It is the only way to a flat cost. But each has its own versions, marks, time and holes, which undos, repairs and the guards of reorgs ask for by run. A slip there gives wrong rows |
| Keep holes by range in the summary | It spares a third of the reads, and changes every commit |
| Keep a table's plan by its version | Each refresh changes every table, so most would be made again |

## Iceberg's metadata

One file must name every tag. A follower makes 60,000 in a week at its default pace, which is 45 MB for each write and each load. So no layout keeps them all at a flat cost.

**Choice.** Users' runs, undos, repairs and stages keep their tags. Of a refresh's runs, the latest 16 do, and the last of each hour, so a job that runs hourly or less often loses none. A week has at most about 200 snapshots of refreshes. The latest are in one record, so that no scan passes tombstones. Undos and repairs go by the table's versions, and are not touched.

| Option | Why it lost |
|---|---|
| Write the file less often as it grows | Readers without the catalog would fall ever further behind |
| All tags over REST, and few in the store | Each load would still grow, and the two would disagree |
| No tags for refreshes | A daily job's yesterday is worth having |
