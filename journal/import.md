# Import: coverage from names, and copies from rows

## The problem

Two mistakes at import become wrong tables later, with no error on the way. A range that a file is wrongly said to cover turns a gap into an empty bundle, and a run then erases good rows. Two copies of one range double every row. The survey of seven extractors' layouts showed that neither has a simple test.

## Coverage

Statistics give only the blocks that have rows. A Substreams file stands for 10,000 blocks, however few of them have events, and an empty file has no statistics at all. So names have to count.

Taking the last two numbers of any name would read `part-00001-00128` or `2024-01-15` as blocks. Instead, four known forms are recognised, a name counts only if the file's rows lie inside it, and an empty file with any other name covers nothing. The safe error is a gap, which refuses a run.

Two of the forms were at first too generous. Any folder that ended in `000` passed for Xatu's size of a file, so `1700000000000/0.parquet` covered every block there is. And an empty `20240101-20240131.parquet` covered a bundle of Ethereum's. Both were found by reading the patterns, not by the survey.

Coverage counts whole bundles, so a lost file of 100 blocks is no gap. Making it one would refuse every extraction that starts or ends inside a bundle, as SQD's chunks and the 51 blocks of the mainnet sample do, with no way to run it but to rename files. So `import` names those blocks and goes on.

## Copies

| Option | Finding |
|---|---|
| Refuse every overlap | Refuses BigQuery exports, whose shards each span the whole range, and any sorted files cut inside a block. |
| Refuse equal content | Misses a copy with another codec, and a longer range that contains a shorter one. |
| Look for duplicate rows everywhere | Reads all of a source that can be terabytes. |
| **Compare first blocks, in overlapping files only** | If two files are copies where they overlap, the later first block has the same rows in both. Sorted files that do not overlap cost nothing. |

Only the last was built (120b988). Rows cannot show a stale copy beside a corrected one, so names that claim the same range are refused too. Two unnamed extractions that disagree on their first common block still pass as shards.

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
