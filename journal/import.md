# Import: coverage from names, and copies from rows

## The problem

Two mistakes at import become wrong tables later, with no error on the way. A range that a file is wrongly said to cover turns a gap into an empty bundle, and a run then erases good rows. Two copies of one range double every row. The survey of seven extractors' layouts showed that neither has a simple test.

## Coverage

Statistics give only the blocks that have rows. A Substreams file stands for 10,000 blocks, however few of them have events, and an empty file has no statistics at all. So names have to count.

Taking the last two numbers of any name would read `part-00001-00128` or `2024-01-15` as blocks. Instead, four known forms are recognised, a name counts only if the file's rows lie inside it, and an empty file with any other name covers nothing. The safe error is a gap, which refuses a run.

Two of the forms were at first too generous. Any folder that ended in `000` passed for Xatu's size of a file, so `1700000000000/0.parquet` covered every block there is. And an empty `20240101-20240131.parquet` covered a bundle of Ethereum's. Both were found by reading the patterns, not by the survey.

### In blocks

Coverage first counted whole bundles, since refusing partial ones would have refused every extraction that starts or ends inside a bundle. That lost rows with exit 0 in three ways: a missing file of 250 blocks took a table from 3,000 rows to 2,750, a patch of blocks 900:2100 erased the 1,800 rows around it, and a join with a source that ended at 1,500 gave 1,500 of 2,000 rows.

Names give exact ends. The hard case is a file whose name gives none, since a block without rows may be missing or just quiet.

| Option | Finding |
|---|---|
| A file covers its lowest row to its highest, no more | Every seam of a sparse export is a hole, and two sparse sources never end together |
| It covers whole bundles | Misses the faults above for `part-N` files |
| Gaps in part numbers | Spark skips the numbers of empty parts |
| **Judge a quiet stretch by the rows nearby** | Chosen. With 32 steps seen, and rows at random, the longest is about 4 means, so four times that comes by chance about once in e^16 |

It is a guess, so coverage has two bounds: blocks that are known, and blocks that are not known to be missing. Only a move from the first to outside the second counts as a loss. With one bound, a tip of ten rows passed for a whole bundle, and then "shrank" when it grew dense enough to judge. The same two bounds serve format 1, whose imports and runs are known only where they have rows, so nothing is migrated and an unchanged folder imports again with no flag.

That still erased rows, because a run took an unsure block for an empty one. Three rules were weighed:

| Option | Finding |
|---|---|
| Guess better | Two patches and two bursts of a rare event are the same files. No guess is right for both |
| Make every unsure block a gap | Refuses each sparse source, and each day whose last block has no logs |
| Read the target's rows in those blocks | Exact, but the catalog's commit reads no files, and it must check again for an older run that commits later. Not built |
| **An unsure block never replaces rows** | Chosen. A target may have rows wherever its files span blocks that their run was sure of. So a rerun over the same sparse source passes, and so does any run into a new table |

The first version had only the union of what a run's sources were unsure of. A join with one rare event then left nearly all of the target unprotected, even against blocks that are plainly missing. So a run also records where some of its sources were sure, and missing blocks are still judged by the files' spans.

Each run now records its unsure blocks for all its bundles. For a run of an older format they are taken from the versions that it read, while those are retained. The price is a refusal when a table is first rerun from another sparse source that has no ranges in its names, or from one imported with `--replace`; `import --blocks` ends it. An import that loses no row keeps the short stretches that were known before, so compacting files needs no flag.

Rows vouch for a stretch inside one file if it is shorter than a bundle, and at most 8 blocks more than twelve times the upper quartile of its 256 to 768 neighbours. The longest neighbour would not do here, since two holes hide each other. These thresholds come from the exponential distribution, not from a survey. Beyond 10,000 short doubtful stretches in one import, only the longest stay unsure.

The design was to store each file's claims, and to compute coverage from those. But a shard alone is sparse: 1,000 shards of 10,000 rows over 20 million blocks would have about 6 million claims, some 200 MB of JSON, where all rows together have none. So the rows of all new files are counted together, a file keeps only its name, and an append adds to the coverage that there is. It can thus leave unsure a block that one import of all files calls missing. Neither replaces rows.

## Missing shards

A first import of an unsorted export that lacked one of five shards had a fifth fewer rows, full coverage and exit 0.

| Option | Finding |
|---|---|
| Refuse every hole in the part numbers | Spark skips empty parts, and in a partitioned folder skips every task that had no rows for it |
| Refuse holes in `log_index` | Every filtered export has them |
| **Believe manifests, counts and writers that skip no number. For other holes, ask the rows** | Chosen |

The rows answer in two ways. Parts dealt out by hash or in turn are even in size, and none is empty by chance once each has 30 rows; parts by a key with few values are uneven, or mostly holes. And a complete export has every `log_index` below a block's highest, so the share that it lacks in 10,000 blocks is about the share of its parts that are missing. The thresholds come from this reasoning and from made-up exports, not from a survey.

The check lists each folder, and does not go by the import's listing, which omits empty files and what `--only` left out. So the catalog can make it for HTTP callers too. An upload's key has no folder, so there only the command can.

The way past it is a flag of its own. `--replace` was tried first, but whoever gave that to drop old blocks lost this check too, and an append cannot take it.

Nothing in the files shows a missing last part without a count or manifest, or a missing part of a filtered export with uneven parts. The remaining files are a valid smaller export, byte for byte.

## Copies

| Option | Finding |
|---|---|
| Refuse every overlap | Refuses BigQuery exports, whose shards each span the whole range, and any sorted files cut inside a block. |
| Refuse equal content | Misses a copy with another codec, and a longer range that contains a shorter one. |
| Look for duplicate rows everywhere | Reads, and has to remember, all of a source that can be terabytes. |
| Compare the sums of each file's first block | Built first (120b988). Missed a second extraction with another `extracted_at`, a compacted file beside its shards, and an export restarted inside a block. |
| Compare rows one by one, in sampled blocks of overlapping files | Built second. It missed a doubled log in a busy block, and above a million rows a whole doubled block. |
| Sort hashes on disk | One read at any size, but 24 bytes a row, and a catalog has no disk to write to. Not built. |
| Refuse a log that one file has twice | Built and left out. A decoded batch of transfers can have two equal rows for one log, and the file is what its owner made. |
| **Compare every row of overlapping blocks, in passes over the lowest blocks that fit in memory** | Chosen. A bit for each `log_index` puts 64 logs in an entry of 32 bytes, and only blocks where a bit repeats are read again, with more columns. Sorted files that do not overlap cost only their `block_hash`. |

Logs are compared by their key, so that a second extraction is found even if no other column agrees. Without a key, one equal row proves nothing, since a narrow table has them by chance; half of a file's rows must have twins. Rows cannot show a stale copy beside a corrected one there, so names that claim the same range are refused too.

## Where the checks run

In the catalog, which reads each new file's footer with the caller's store keys. A list of allowed buckets would have been a second copy of the store's policy. Files that the previous version lists just so are not read again, so an append reads only what it adds and what that overlaps. It still writes the whole listing. For local files the command makes the same checks first, with the same code.

An HTTP caller states coverage, and the catalog cannot know of empty files that were left out. So it believes which blocks are covered, but infers for itself which of them are known. The command has done that already, and says so with `vouch`.

## Which files count

The first rule took three extensions, and looked into a file only if it had none. Trying it on folders as people have them showed three ways to a wrong source with no error (0929341):

| Folder | Gave |
|---|---|
| `a.parquet.gzip` or `logs.000001` beside `b.parquet` | Only `b`'s rows |
| A link `a.parquet` to `blob.bin` | No rows of it: the extension was taken from the link's target |
| A Delta table | The rows of files that its log had removed |

A missing bundle shows as a gap, but a missing shard shows as nothing. So the rule is now the other way round: a name must say that a file is something else, or its first bytes decide.

## What went wrong

The first pattern matcher was `globset`. It turned on a feature of `aho-corasick`, and so rebuilt Arrow and DataFusion for one small function. `glob` was in the tree already (c15a997).

The layout tests were written with `decode_event(...).value`, the way the function reads. DataFusion refuses a bare field name after a call, and no earlier test had tried it, since all of them decoded in a subquery. The parser now quotes the name (ac6aeb3).

## A lookup's copies, in one pass

The search for a row that two files have held 3 million hashes, and read every file again for each such share: 3.8, 7.6 and 15.2 million prices took 3.1, 8.2 and 20.8 s. Comparing only files whose bounds overlap would
mend daily files, and leave shards in random order quadratic. So each row's hash is now written once, 16 bytes with its file, to shares on scratch disk, and each share is sorted.
