# Importing once

## The problem

An import read its files five to seven times over. The draft and the check each examined every file on one worker, and checksums, copies, counts, hashes and sums
each had a pass of their own. A local import uploaded nothing until all was checked, and began again if it was interrupted.

**Roofline:** one request and one read of each file, on all workers.

## The design

Workers take batches of up to 128 files. Each file is fetched whole into memory, and one pass over its rows gives all its facts (`sources/src/examine.rs`).
The catalog keeps each batch's facts as an object that is named by its content, so the draft, the check, a new leader and a second try all find them.
They are only a cache: a file whose facts are lost is read again, and the checks give the same verdict either way.

A large local import uploads at once, and each batch is examined as it lands. A small one is still checked first, so that a refusal leaves nothing in the store.

## Figures

1,000 files of 98 MB in place, on two workers and four cores, with the store 25 ms away. One run each. The later one had a debug build.

| | Seconds | Requests a file | Times the bytes |
|---|--:|--:|--:|
| Before | 26 | 22 | 7.4 |
| After | 6.1 | 2.7 | 1.1 |

On 800 slots, traces then took five minutes longer than logs, on one worker. One of their columns of text is null in every file, and the search for a first value, which marks hex, read
them all: 2.2 times the bytes. A file's facts now name the columns that its statistics show to be blank. A file without statistics is still read.

## Where the rest goes

Of an import of 4,200 files that took 7.2 s, the examination took 1.7, which is 2,500 files a second. The draft took 1.1 s, a second look at each file 0.8, and storing the counts
and hashes 3.0: those were 38 commands, each of which waited for the last to be durable. Eight now share a write. On eight cores of a loaded machine, with files of 170 KB:

| Files | Before, files a second | After |
|--:|--:|--:|
| 4,200 | 585, 599, 601 | 688, 771, 724 |
| 12,000 | | 912, 913 |

So 1,000 is missed, since the phases follow one another. It reads 1.06 times the bytes, or 1.01 for files of 6 MB. Filters were then written later, and read another 0.08 of that chain, or 0.53 of one with transactions and traces.

A local import of twenty files and 1.7 GB made 148 MB/s twice, where the command, the store and all nodes shared four cores and the machine's load was over 200. The aim is 500.
Examining alone costs 11.5 ms of CPU a MB in place, since it decodes every column, which bounds four cores to 350 MB/s. And files of this size were read 1.8 times.

## At full size

On 800 slots, two tables of 42,000 files took 255 s, where the store needs 110 s for all four. Reading the path showed these. Only the last two could be measured on one machine.

| What stood in the way | Change | Gain by itself |
|---|---|---|
| A user has 32 requests under way, and each lasts as long as its slowest file. One in four had a hot file, so soon all waited for one | Large files go first, and together | Computed: 192 hot files of a minute each held the 32 requests for 360 s. They now take six |
| A worker had one place for every four slots, and a process waits for the store about half of its time | Idle slots lend as many places again, if the worker has the memory | Not shown. With eight batches and a distant store it was 17.4 s for 17.0, most of it in the steps after the examination |
| Each batch left an object of facts, 8,400 for one table, and four later steps fetched them all, 32 at a time | One object for up to 192 files | Computed: 260 to 520 objects |
| The second look at each file, and those fetches, took answers in order, so one late answer held up the window | They take them as they come | Not measured |
| Traces repeat their index, so each file was scanned several times more for copies. They cost 20 ms of CPU a MB, and logs 11 | The one pass shows that the calls of each transaction differ | Together with the next: 14.2 and 15.1 s of CPU for 18.2 and 18.1 |
| Filters read the sources again | The pass [makes them](skipping-bundles.md#in-the-imports-pass) | It reads 1.11 times the bytes, for 1.65 |

The figures are of 48 files and 847 MB of `bench/mixed`, on four shared cores, with test builds.

What is left is CPU, at about 15 ms a MB with filters, which is 86 s for 2.3 TB on 400 cores. Most of it decodes every column and sums its values. After the examination, the draft, the check and
the recording of 42,000 tiny files took 15 s, one after another. One file has one core: 407 MB took 14 s.

## Limits

A file of more than a third of a slot's memory is read twice. The last three bundles are read again for their sums, and so are a lookup's files.
Test: `each_file_is_fetched_once_and_a_second_try_goes_on_from_the_first`.
