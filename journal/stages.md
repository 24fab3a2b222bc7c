# Stages

Seven of 24 ordinary models group or order rows across bundles, and all seven were refused. This is how a run carries them out: the
code is `crates/scheduler-core/src/work/stages.rs`. Only the chosen options were built, so the others' figures are arithmetic.

## What a stage is

| Option | Judgement |
|---|---|
| One task over the whole table | Time does not fall with slots |
| A run for each stage, into hidden tables | Each needs an open, commits and a close, and one pin, cancel and resume must span them. 42,000 partials would be 42,000 commits |
| Workers stream rows to each other | A lost worker loses every task that it fed, and workers would need to reach one another |
| More jobs of the same run, whose results are files in the store and never reach the catalog | Chosen |

Such a job has an ID whose first block is past every real one. So leases, second attempts, takeovers and retries apply as they were.
The collector needed no change either: it already keeps the files of a job that it does not know until the run is closed.

Groups and windows differ only in their plans. Each row has a place, which is a block or one of 1,000 buckets, and a task takes a range of places.

## The cost of a shuffle

| For 42,000 bundles and 200 merges | Reads of partials |
|---|--:|
| A partial for each bundle | 8.4 million, and as many again to write bundles |
| Tasks over many bundles, here 200 | 40,000 |
| Then each bundle reads every merge | 8.4 million more |
| Or a stage first gathers ranges of blocks, as chosen | 82,000 more |

A stage is divided only when it begins, by the bytes that the one before has really written. Gathering is left out when the bundles would make at most 1,024 reads.

The price is that no partial outlives its run, so a refresh reads all history again. Partials for each bundle could have been kept as a cache.

## One attempt of each job

Two attempts may give different partials, by `random()` or a tie. So a stage is leased only once its inputs and its division are durable,
which costs one write of the state for each stage. The simulator catches a scheduler that does not wait.

A partial that is lost is made again, and accepted only if its checksum is the same. Otherwise the run fails. Starting the later stages
over was rejected: some bundles may be committed already, and a late result of the first round has the same job ID as one of the second.

## Whole tables

A table with no block column is a target whose rows all lie in bundle 0. Its one job counts positions in buckets, so many slots
write parts of it, and they tile it as the pieces of a hot bundle do. Order, undo, the guard against shrinking and unchanged rows needed no new case.

## Half rewritten

A rerun of the same function that stops midway had mixed nothing, since both runs gave rows of one kind. That is false where rows move between
bundles. It now holds only for a function that reads none of its bundled sources whole, which also covers a join to a table's own `min(block_number)`.

A finished run of only the new `--blocks` did the same harm, and had been accepted: it doubled each key's latest row. It is now refused if the same function made
the other blocks from other input. Where a race or an undo brings that state about, those blocks are half rewritten.

## Measurements

`bench/shuffle.py --slots 2 4 8`: 200 million rows into 100 million keys, on slots of 512 MiB, with every key's total checked. Each figure is
one run, of two. The machine's load was 65 to 120 on 32 cores, so slots had only part of their cores. These show that the work divides, and not how well.

| Slots | Wall, s | CPU, s | Highest resident size of a slot, MiB |
|--:|--:|--:|--:|
| 2 | 42, 34 | 49, 53 | 229 |
| 4 | 40, 33 | 64, 56 | 230 |
| 8 | 25, 18 | 64, 56 | 264 |

Each run made about 54,500 requests to the store, whatever its slots. That is far above one read for each pair of tasks, as reckoned above. The likely
cause is that a task sorts only what fits in memory, so a reader fetches a piece of each such part of its file. Merging the parts first was not tried.

With `--by-block --keys 2000000 --slots 4`, 400 bundles took 2,017 requests and 4,000 took 14,791: the source's and the target's files included, 3.5 for each further bundle.
