# Which of the review's simplifications were made

A review of 0.7.0 proposed five changes to the layout. Each was sized before 0.8.0. One was made.

| Proposal | What it takes | Verdict |
|---|---|---|
| Build the scheduler without the catalog's server | It used one thing, the description of the requests that it forwards. The binary now passes that in | **Made.** An edit of the catalog's server no longer rebuilds the scheduler, and the two build side by side. The gain was not timed |
| Drop the outside `iceberg` crate, with 54 of 822 packages | It is not little used. Six files of `crates/iceberg` take from it the schema's and the partition's types and JSON, each manifest's header and Avro schema, and the writer and parser of manifest lists. It is also the reader by which the black box and our own tests judge what we write | Stays. We would own the part of the specification that other engines are strictest about, and lose its independent reader. Kept for tests alone, it would still be built for every test |
| Pass a function's facts as one value | `OpenKind::Function` has 16 fields, and 16 files build or match it. `left_null`, `columns` and the block column are also in the scheduler's stored records and in `OpenDiff` | Stays. A struct around the variant only moves the fields. One value for all three would change a stored record, a message and the simulator's judge, and no behaviour |
| Move what only imports need out of `model` | `likeness` and `losses` are gone. `census` and `chains` are used by eight and nine crates, and by `model`'s own inspections, tables and messages | Stays. They would have to go below `model`, where an edit rebuilds as much. Of the 44 commits that touched `model` since 0.7.0, 4 touched only these or `coverage` |
| SlateDB 0.19 | Its source differs from 0.18's in 98 files, by 14,000 added lines and 10,000 removed. They include the writer of its log, its cache, the index of its files and new fields in its stored metadata. Thirteen files of `state` use it | Stays, untried. It needs every stored format opened, and the trials of [a paused writer](state-on-the-store.md) again |

A plain `cargo build --release` failed in 0.7.0, since tests switch on features that it lacks. `scripts/lint` now checks the workspace without them.
