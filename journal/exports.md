# Doubles: only one export may share a block

## The problem

Without a key, equal rows were the only sign of a copy. Two tests showed what that misses: eight doubled rows inside two unsorted files, and 200 that differed in a corrected column. A third case had a key, but both copies in one file, which nothing compared: the logs of 700 blocks were committed twice.

## Between files

| Option | Finding |
|---|---|
| Lower the 32 equal rows that make a copy | Sound shards of a narrow table have a few by chance. It finds no corrected column |
| Leave out each column in turn | Two pools' prices are the same bytes as a correction |
| Store each file's export | Designed, and not built. Nothing would read it: an append is another export whatever the old files were, and a plain import lists all its files again |
| **Work out the exports from names and manifests at each import, and let only one share a block** | Chosen. Files that the previous version has were accepted beside each other, so nothing is migrated |

A key that several rows share, such as a transaction's hash in a table of transfers, had the same hole. So the rule is stated for keys: two exports may not share one, and a table without any has its block as the key. A null may stand for any key.

Partitions are one export, but for those by time or by load. A block has one date, so two dates that share a block overlap. Dates, years, ranges and `_v2` number no series for the same reason.

`version=1/` and `version=2/` first passed as partitions, and doubled a corrected table. No row tells them from `pool=1/` and `pool=2/`. Asking for the key as a column would refuse every export whose writer leaves it out, as Spark does. So the folder's words decide: those for a version, a load or a time, and values that are dates or `v2`. A protocol's `version=2/` and `version=3/` now need `--allow-duplicates` if they have no key, and a copy under an unknown word falls under the assumption below.

An upload's key hides its manifest and partitions. So the command's verdict on local files stands, and the catalog does not compare them a second time.

## Within a file

An earlier try refused every key that a file repeats, and was left out: a decoded batch can have two equal transfers. Now equal rows of one key are copies unless the files show that the key names no row, by having different rows for one. Raw logs are compared by address, topics and data, so a chain that gives all its logs one index is still imported.

It costs a read of the block and index columns of every new file, where only overlapping blocks were read before.

## When a name vouches

A range in a name first vouched unless a part's number followed it. But `shard=0/logs__A_to_B` and `w0_logs__A_to_B` are parts too, and three of four erased a table's rows. So did a partition that lacked its last file, since only a series' inner gaps were left open: 6,000 rows became 5,000.

| Option | Finding |
|---|---|
| More patterns for a part's number | `usdc/` and `dai/` have none |
| Vouch where all partitions have a file | A whole partition can be missing |
| **No name vouches if any named range overlaps another file** | Chosen. Files that share blocks are parts, whatever they are called |

Words are left only for a lone part: a partition's folder, a word such as `shard`, the number 0, or a numbered letter such as `w1` (but not `l1` or `v1`). The price is `import --blocks` to move a table to a partitioned export with other counts.

Partitions that came one at a time got round this: `usdc/` vouched alone, a short `dai/` was appended, and a table's 4,000 rows became 3,000. So the import that first overlaps a named range withdraws the vouching of all the named ranges that it keeps. A census does not say what vouched, so an earlier `--blocks` goes too in those ranges. It said nothing of the new partition either. Those bundles get new censuses, and their hashes are read again, once.

A lone `usdc/` has no such word, and in the place of its whole export it turned 4,000 rows into 2,000. No import can tell: a whole export of that one contract has the same names and bytes. But a name only says which blocks a file has, so a census now keeps the names' word apart from the user's.

| Option | Finding |
|---|---|
| Look for folders beside it | Not built. A copy has none, and `v1/` beside `v2/` looks the same |
| No name vouches | Not built. Every move to another dataset would need `--blocks` |
| **Names do not vouch for a new import, if the bundle has read a fuller one with its column names** | Chosen. A move to a filtered export needs `--blocks` once, and a bundle whose imports change reads their censuses |

## What stays

Equal rows inside one export without a key cannot be judged, which is now a stated assumption. The comparison of rows stays, since it can only refuse more. Its false refusals stay with it: an export that is cut between two equal rows is the same bytes as one that began again with its last row.

The rule that guards reruns does not let the guesses about shards go either, since only they protect a table's first fill. They are skipped just where a manifest or a count proves the export whole.

DuckDB has numbered a partition's files by thread, so its partitions can skip numbers. A skip is excused only if another partition has that number, and the rows show no loss.
