# Routes for every plan, and one read for two kinds of SQL

## The problem

[The dense path](dense-path.md) served only plans of filters, projections and `UNION ALL`. A window, a `GROUP BY`, a join or an `unnest` ran wholly on views, and had no predicates in the scan if it shared one or read its source twice. Three of the twelve decoders in `bench/varied` are block-local. They could not share a task with the other nine, so the set read and decompressed its source twice.

## Every pipeline is a route

The filters and projections above each scan of any plan are lowered as a row-wise plan's are (`engine/src/sql/table.rs`). DataFusion's operators get their output, cast back to the planned types. The unlowered way of running a pipeline is gone, and the dry run's sample takes the same path as the run. A bare scan stays views, since the operators want those.

DataFusion leaves `e.tick` above a window, a join or an `unnest`, so the whole struct was decoded and carried through. `sql/fields.rs` adds a column for each field that is used, and the struct is then dropped. DataFusion's own rules for this are off, because they move reads below filters.

## Positions

Row-wise positions are rows, and block-local ones were blocks. A task has one span, so one kind had to change.

| Option | For | Against |
|---|---|---|
| Row-wise runs count blocks | No new kind of position | The scheduler does not know which files are sorted. On unsorted ones a row-wise run would need shelves, and a hot block could not be split |
| A span for each job of a task | Nothing stored changes | Splits, checkpoints and leases all take one span |
| **Block-local runs count rows, and a block belongs to the span in which it starts** | Row-wise runs are as they were, alone and stored | A piece of a bundle reads the whole bundle's block column first |

Only the third was built. It is `Splitting::BlocksByRow`, for new runs of SQL over one source. Stored runs keep `Blocks`, as do Python and SQL over several sources, and share as they did.

In sorted input a block starts at its first row. A task reads on past its span to the end of its last block, and skips the end of a block that began before it. In unsorted input a block starts at the share of rows that earlier blocks have; its rows are dealt onto shelves, and row-wise runs in the task get a second read. Either way the starts depend only on the files, never on a run's predicates or its company. `Census::starts` is therefore part of the stored format.

A task of both kinds keeps a row-wise task's read-ahead and writers. Its operators get an eighth of the slot's memory, not a third, and a run that needs more leaves the task.

## Each change alone

Optimised development builds, alternating, on 6 cores of a quiet 8-core virtual machine, with the standard faults and every row checked. Medians of three runs on 18 bundles.

| Change | Work | Wall s, before and after | CPU s | Read MB |
|---|---|---|---|---|
| Routes and one read together | Varied, lz4 | 3.16, 2.81 | 15.8, 13.6 | 895, 695 |
| | Varied, hex | 5.26, 4.68 | 27.9, 25.4 | 1,936, 1,549 |
| Routes alone, since none is block-local | Realistic, lz4 | 2.32, 2.14 | 10.5, 8.8 | 817, 806 |
| Routes alone, one decoder at a time | The window | 0.37, 0.37 | 1.4, 1.5 | 263, 257 |
| | The `GROUP BY` | 0.31, 0.28 | 1.2, 1.2 | 276, 253 |
| | The self-join | 0.64, 0.40 | 2.9, 1.7 | 256, 256 |

The window and the `GROUP BY` gained little alone, since a lone plan with one scan already had its predicates. I had expected more of lowering there; their time is the scan's.

A later build added the reading of fields first, the mixed task's budget, and [fused steps](dense-path.md), which were not timed apart. These are means of two runs against the same start:

| Work | Wall s | CPU s | Read MB |
|---|---|---|---|
| Varied, lz4, 96 bundles | 12.5, 8.6 | 72.4, 49.3 | 3,997, 2,481 |
| Its `altcoin_transfers` alone | 1.67, 1.52 | 9.1, 8.4 | 1,759, 1,764 |
| Varied, hex, 18 bundles, on the 30 ms store | 11.7, 7.3 | 33.9, 20.3 | 2,440, 1,770 |

So the twelve read 1.41 times what one does, where they read 2.27. **The aim of 1.3 is not met.** What is left was not broken down: it includes twelve samples at submit, the columns that one run leaves out, and [bundles begun before the last submit](sharing-scans.md#a-burst-of-submits). No slot passed 270 MiB in the last row.

**On a near store, the one read saved bytes and no time.** After the reader had become quicker, a build with it was timed against one without, on 48 bundles of varied lz4: 3.55 against 3.50 s, 19.3 against 17.3 CPU s, and 1,478 against 2,152 MB. The build with it also had newer rules for splitting, so the extra CPU has two suspects, and it was not profiled. The other is that block-local calls cut the row-wise ones shorter. It stays on for the bytes.

## Not built

- **Skipping the census on sorted input.** Neither cryo's files nor pyarrow's say that they are sorted, and a checkpoint cannot wait to find out at the end. The block column is 8 KB of an 18 MB file, and counting it was about 2% of the three decoders' profile.
- **`unnest` as a step of a pipeline.** With the pipeline below it lowered, DataFusion and Arrow together were 8% of the profile of the two realistic decoders that unnest, run by themselves. The scan was most of the rest. Expressions of the parent row that DataFusion puts above an `unnest` are still computed for each item; only their fields are read before it.
- **Operators of our own over sorted blocks.** No symbol of DataFusion's reached 0.3% of the three decoders' profile.
- **Python in a shared task.** Its interpreter takes the memory that the writers have.
