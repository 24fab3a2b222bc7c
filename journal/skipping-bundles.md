# Reading nothing of a bundle that has no rows for a model

## The problem

Most real models read one protocol, which exists in part of history. Each still fetched every column that it names, of every source, in every
bundle. An absent event read 1.2 GB of a 3.8 GB chain. Parquet's statistics do not help: the least and greatest of 15,000 addresses rule out nothing.

The figures here are of `bench/run day --bundles 24 --mean-rows 200000 --heat 10`, on six cores of a machine with a load of 100 to 200, from one
run each. Bytes can be trusted, CPU seconds to about a quarter, and wall times hardly at all.

## Three steps

| Step | Knows | Costs |
|---|---|---|
| A plan says which inputs it [needs](../crates/engine/src/sql/needs.rs) | That an inner join to no logs gives nothing, so a step is not called | Nothing |
| Each imported file has a [filter](../crates/columnar/src/filter/mod.rs) | Which events, contracts and selectors each row group has | One request for each file and task |
| A function that found nothing last time has its tested columns read first | Any test of one column, in any table | Those columns twice, if it is wrong |

## What a filter holds

| Option | Finding |
|---|---|
| A Bloom filter of 10 bits a value | A quarter of the size, but wrong for one value in a hundred. A factory's 300 pairs would match 95% of bundles |
| The values themselves | Any test could be run on them. But 15,000 addresses take 300 KB |
| **Sorted 32-bit hashes** | Chosen. 300 pairs match one bundle in a thousand by chance |
| Every column of few values | The import would decode the whole file to find out which those are. Ten names cover cryo, BigQuery and Dune |
| `topic1` and `topic2` too | Several times the size, for the 12% of models that name wallets. The third step serves those |

SQL takes hex text in any case, with spaces, or without its zeros. To follow all of that in the filter would tie a stored format to the dialect. So a column of
text is left out of any row group in which one value is not plain hex.

## Where it is kept

| Option | Finding |
|---|---|
| In the listing, as checksums are | Tens of KB for each of 144,000 files, in the scheduler's memory and in every lease |
| Written by the first scan that tests the column | Free, but the first run of a rare event gains nothing, and that is the one that someone waits for |
| Written by the import before it answers | Every import would be slower, and old imports would still need another way |
| **An object for each file, written in the background** | Chosen. It is named and sealed by the file's identity, so no record changes and no format is raised |

The chain's 1.6 GB took 2.9 to 3.3 CPU seconds to filter, after an import whose workers and catalog took 4.6 to 5.1.

## A factory's pairs

They could be a test of the route, as constants are. But a refresh spares a bundle if the keys that it looked for have not changed, and a row that the scan drops
is never looked for. Sealing the whole list into the memo would make each new pair recompute every bundle. So the list only ends a job whose filters have
none of it, and such a job leaves no memo.

## The parts of a hot bundle

Each split read about 200 MB more. There were two causes. Without a page index, a part fetched every column chunk of its row groups from the start. And a
part that is cut by blocks took its rows to end where the batch of its block column did, up to 128,000 rows too late.

A filter now has the page starts of each row group of 32 MiB or more. A part fetches the windows of 512 KiB that hold its pages, and the dictionary if
they use it. The windows' checksums combine into that of the piece. With the first cause alone mended, twelve mixed models made 17 splits and read 640 MB more
than their columns hold, the submits' samples included.

Not built: walking the page headers, which takes a request for each page; and cutting only between row groups, which differ for each source.

## What each gains

| Alone | MB read | CPU s | The pool's CPU s |
|---|--:|--:|--:|
| One function's calls, late in history (`calls_51`) | 88 | 0.4 | 1.6 |
| Payments to three wallets, which no filter has (`payments_to_12`) | 149 | 0.5 | 1.3 |
| An event that every bundle has (`name_registrations`) | 592 | 1.4 | 1.5 |

A model that has rows everywhere gains nothing. In a crowd, the broad models fetch every column anyway, and only the first step counts.

## In the import's pass

Filters that were built in the background read 0.53 of the sources again, since a selector comes with all of `input`. An import's examination decodes those columns anyway.
But it runs before a new table has an ID, and so a folder.

| Option | Verdict |
|---|---|
| Send each filter to the catalog with the file's facts | Gigabytes of JSON through the scheduler and the catalog, for 126,000 files |
| Choose the table's ID before the examination | A refused import would leave a folder that no table owns |
| **Stage it under `import-pages/`, and move it in the background** | Chosen. It costs three small requests a file. What is never moved expires, and a filter that is not there is built as before |

A staged filter's key has the file's identity, its block column, and the checksums of the bytes that the pass saw. So it is moved only if the import recorded those same bytes, even if
two attempts examined the file. The pass makes none if it reads one of the columns in another type than the file has.

Three imports of 847 MB read 1.11 times their bytes, for 1.65. With the store 60 ms away, their filters were ready 1 s after them, for 15 s.

An analyst's import is examined with keys that cannot write, so its filters are still built in the background. The page starts of a file that is too large for memory cost another read of its large row groups.
