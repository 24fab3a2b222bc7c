# The exact rules of imports and recipes

The manual says what these rules refuse, and how to go on. These are their thresholds and corner cases, as 0.8.0 began. [Import](import.md), [forks and chains](forks-and-chains.md) and [refresh](refresh.md) have the reasons.

## Coverage and gaps

If a file's name gives a range that holds its rows, it covers that range, even when empty. Only these forms count, and never
dates. An empty file of another dataset covers nothing. Where numbered parts share a range of several bundles, the blocks
beyond their rows are *unsure*. cryo's partitions count as such parts.

| Name | Covers |
|---|---|
| `logs__17000000_to_17000999.parquet` | `17000000:17001000` |
| `0010000000-0010010000.parquet` | `10000000:10010000` |
| `0017881390-0017882786-32ee9457/logs.parquet` | `17881390:17882787` |
| `1000/50000.parquet` | `50000:51000` |

Any other file covers the bundles from its lowest row to its highest. Up to three stray blocks cover only themselves. A block
without rows may be missing or just quiet, so each such stretch is judged by the rows nearby:

| A stretch without rows | Is |
|---|---|
| Inside one file, shorter than a bundle, and of an ordinary length | Covered |
| Over four times as long as any nearby, unless it is inside one file and shorter than a bundle, or rows come in bursts | Missing |
| Any other, also between two files | *Unsure* |

`table` lists the unsure blocks. A gap or an end that any command names includes the unsure blocks beside it, so it reaches to the nearest rows.

If you know better, `--blocks A:B` names all the blocks that the files hold every row of, and replaces these rules.

A bundle is a *gap* if a source lacks any of its blocks, or it is in the target but beyond the sources. Where all the
sources begin or end together, it is written as *partial* instead, unless the target has more of its blocks.
Unsure blocks run as empty ones.

A gap refuses a run, unless `--skip-gaps` or `--blocks` leaves that bundle and its old rows alone. For a `UNION ALL` of one chain
that drops the other arm's rows too, so append one source to the other, or import both with the same `--blocks`.

## Missing shards

Each shard of an unsorted export spans all its blocks, so a missing one leaves no gap. Without
`--allow-missing-shards`, an import or append is refused if the files' folder shows one:

| Evidence | Refused if |
|---|---|
| `_metadata`, or a manifest of Redshift, Athena, Databricks or Hadoop's S3 committers, up to 64 MiB | It lists a file that is not there, beside one that is |
| Names such as `-00003-of-00010` | There are fewer |
| BigQuery's `000000000007`, DuckDB's `data_7` | A number is skipped. In a partition, DuckDB may skip one that another partition has, and then the next row applies |
| Any other number in the names, such as Spark's, which skips empty parts | A few numbers are skipped among unsorted files, and the rest lack that share of `log_index`, or are even in size. Or among sorted files whose names share one range |
| Numbered folders, such as `shard=3/`, that span the same blocks | As for files. Other partitions, such as `type=3/`, are not counted |
| Unsorted files whose numbers do not start at 0, or that hold raw logs under any names | They lack about as much of `log_index` as the first parts, or one more file, would hold, up to a third. Or less, if all have the same round number of rows. Each export and chain is judged alone |
| A lone first part of raw logs | It has half of each block's logs |

Chains are told apart by a column, a folder such as `chain=base/`, or the same indexes in two folders or under two names.
That last does not hold under `--allow-duplicates`. Files that `--only` leaves out are not missing. If a manifest or a
count shows that all the files are there, the other evidence is not asked for.

Without a count or manifest, an export that lacks its first or last shard can be
the same bytes as a whole one of a filtered table. It is then imported, unless the table above tells them apart.
As a second export it cannot replace rows that were made from the whole one, and later versions cannot lose a shard without `--replace`.

## Copies and shards

Files may overlap. Without `--allow-duplicates`, an import is refused for any of these:

| Files | Refused if |
|---|---|
| With a range in their names | Two claim the same blocks of one chain. They may if both have a part number (`_part3`, `_batch3`, `-00003`, or `_3` beside a `_0`) or one of cryo's partitions. So may files of just one range in different shards or partitions, and with a key, under any different labels or folders |
| With a key | Two hold the same log, transaction or block, or one holds it twice |
| Without a key | Two have rows of one block, and are not one export |
| One export without a key | Half of one file's overlapping rows, or all in a stretch of blocks, are in others too. The stretch needs 32 rows, unless some of its files end there and the others begin |
| With `block_hash` | A block has two hashes, as after a reorg, even in one file. A hash of zeros counts as none |

A log's **key** is its block and `log_index`, with its transaction and chain if those are columns without nulls. Folders such as
`chain=base/` may name the chain. Without logs, it is the transaction and `trace_address`, or in a table of blocks the hash. Hex text
may be spelt in any way, and columns such as `extracted_at` are left out of this comparison. Between files without a key, so is any
time, in whatever type, that a file's rows of one block mostly have in common and that differs between files by more than a block takes.

A table may have several different rows for each key, such as a batch's transfers. Its equal rows in one file are then no copies, and only
one export may share a key. That is still refused if every file has one row for each, as corrected copies would.

Files are **one export** if one import brings them, and one manifest lists them or they are numbered in one series, across its
partitions. An append is another export.

| One export | Two |
|---|---|
| `data_0`, `data_1` | `a`, `b` |
| `token=dai/data_0`, `token=uni/data_0` | `date=2024-01-01/data_0`, `date=2024-01-02/data_0`, since a block has one date |
| `shard_0/logs`, `shard_1/logs` | `monday/data_0`, `tuesday/data_0` |
| `pool=1/prices`, `pool=2/prices` | `version=1/prices`, `version=2/prices`, and so for `load`, `run`, `snapshot` and the like |
| The parts of one job of Spark, Trino, Snowflake or Redshift | `logs_v1`, `logs_v2` |

The comparison works in passes of 128 MiB, which hold 3 million whole rows, or the indexes of up to 250 million logs. Sorted files
are read about once, and unsorted ones once in each pass. If that takes too long, sort the export by block.

## Forks and other chains

An import records the hash of each block, from `block_hash`, `evt_block_hash`, or `hash` in a table of blocks. Bytes and hex
text are alike, and zeros count as none. These records outlast the files, and hold for every table that is made from them.

| Two inputs | Are of |
|---|---|
| Have different numbers as their `chain_id`, in decimal, hex or bytes | Two chains |
| Otherwise, give any block the same hash | One chain |
| Have hashes for the same blocks, and agree on none | Two chains |

If none of these holds, nothing is refused. Where a column or a folder such as `chain=base/` names several chains in one
import, each is compared by itself.

**One source** stays on one chain and one fork. Without `--allow-other-chain`, an import is refused if:

- A new block's `parent_hash` is not the hash of the block before it, or the next block's is not the new one's.
- The source names one chain, and would then name two. `--replace` allows that too.

A block with two hashes is a copy. Files that have no `parent_hash`, share no block with the source and name no chain cannot be checked.

**Forks.** If two inputs of one chain give a block different hashes, its bundle is a gap. So after a reorg, extract
those blocks again for every source, and import each with `--from-block`. Sparse inputs may share no block from before the reorg. So two
that agree on none make a gap too, if each names just one chain, the same, and all their shared blocks lie within 1,000. `--allow-other-chain` says that they are two chains.
If one names no chain, that holds for a join, and a union passes.

Without hashes, the block number names the reorg:

```console
$ rebundle import logs ./fork --from-block 1990 && rebundle refresh t
t: the input has a gap: `logs` and `txs` are on different forks, as only the first has taken a reorg of blocks 1990:2000
  extract `txs` again from block 1990, and run `rebundle import txs PATH --from-block 1990`. ...
```

A `--from-block N` that changes rows, or cannot compare them, puts other imports' blocks from `N` on *in doubt*, also those that they gain later. So does a version whose hashes change. That spares
lookups, pairs that both have hashes, and pairs with different chain IDs. A join across a doubt is a gap. A `UNION ALL` passes, but not a group, window, `DISTINCT` or `LIMIT` over
it, nor over a table that holds it. `query` refuses to combine two tables across any fork in the blocks that it reads.

A `--from-block` from `N` or lower ends the doubt, even if it changes nothing. So does `--blocks`, as those blocks come or when their import is repeated. Only the same `N` raises no doubt
in return, unless a column that both share no longer matches. So give every import the same `--from-block`, the densest first, and declare `--stamps`, or every overlap is a
reorg. `--replace` without hashes is a correction. A join of an import to a table from before its own reorg has a gap too, until that table is refreshed.

A run or a `publish` does not put an earlier fork's rows back over a later one's, as from a table that was made before the reorg. Make that table
again first, or pass `--allow-other-chain`. An import's present version says which fork is the later. After a `--from-block`, this needs no hashes.
Two imports have no order. So to replace one's fork with the other's needs the option, unless the first has left its fork or the second has taken its name.
The tables below then follow without it, except to a fork that was retracted.

**Other chains.** A function may join two chains or take their union. One that leaves out a table's chain needs `--allow-other-chain` once, and so
does one that brings in another and changes old rows.

## Replacing rows

```console
$ rebundle run joined.sql --into t
error: the function of `t` has changed, and could lose rows that one of its imports lacks: nothing says that `logs` and `txs` are complete
hint: if no rows are missing from those files, run `rebundle declare logs --complete` and `rebundle declare txs --complete`
```

The imports *behind* a bundle are those that it was made from, through any tables, but for lookups. Its *old imports* are those behind its sources now,
or the recorded ones if a source is gone, has had a run undone, or has moved to a new import after an edit. A table that was published over a source is that source.

An import is *complete* in a bundle if it is declared so. So it is if something *vouches* for all its blocks with rows there, and none is
unsure or lacks a column. It is not complete through a table that was made before it gained rows there.

| This | Vouches for |
|---|---|
| `import --blocks A:B` | Those blocks |
| A range in a file's name | That range, unless the file is a numbered part or in a partition such as `contract=a/`, or any such range of the source overlaps another file |

A manifest or a count of parts shows that no file is missing, and vouches for no block. After `--replace`, only the new files vouch.

New rows replace the old freely in three cases:

1. The function is unchanged, and exactly the old imports are behind the new rows.
2. There is one old import, and it alone is behind them.
3. Every import behind them is complete, no known chain comes or goes, and none is a *second export*. That is a new import with the name, or over half
   the column names, of one that goes.

Three things are refused at submit:

| Refused | Way on |
|---|---|
| An edited function on the old imports, if it is not free | `declare --complete` |
| A source that gives fewer of an import's rows than the bundle had, unless the import itself gave them up | `refresh` that source |
| Leaving out a chain, where another is known to differ from it | `--allow-other-chain`, which frees any change of chains |

Otherwise only the output can tell, so **the bundle must keep every old row**, so `refresh` after a reorg first. The submit announces that. Those bundles are computed
first, workers compare them, and nothing commits until they pass. The first loss ends the run. With `--skip-gaps`, each bundle passes or fails by itself.

- New columns are not compared, nor those that only stamp `now()`. Doubles are equal within 1e-12 of their size, since a sum's last bits depend on order.
- An update that reads only some of its table's chains is compared too.
- Each commit asks again, with the present declarations. A run's `--allow-shrink` lifts none of this.
- `publish` is judged alike, but compares an edit. Its `--allow-shrink` overrides all but a change of chains.

## An import keeps its rows

```console
$ rebundle import logs ./again
error: this import lacks 2000 of the rows that the source has in blocks 0:2000, from data_0.parquet: the files have other values of `n`
hint: add files to the source with `--append`, or pass `--replace` if this version is meant to have fewer or other rows; nothing was imported
```

Without `--replace`, a new version must hold every old row, in the old columns, but for declared `--stamps`. It may have more rows and columns. Numbers are equal in any
width, text must be spelt alike, and to fill a null is a change. Lookups and lake snapshots are judged by their counts.

- `--from-block N` excuses the blocks from `N` on, unless they keep their hash, or a later block does before any changes or an earlier `--from-block` began. No file's name excuses more.
- Workers compare only the files that go with those that come. If an old file was overwritten, sums that the import recorded decide. They prove only equality, and
  allow a cut inside a bundle only within the last 2,000 blocks. Without a proof, the import is refused.
- An `--append` drops its leading blocks if the source has exactly those rows, unless `--allow-duplicates` is given. Over HTTP, cut the files yourself.
- It passes over a retracted file only if hashes prove it orphaned, or it was no shard and the source again has all its blocks.

## CSV

A file is UTF-8, with or without a byte order mark. Its first row names the columns. Commas, semicolons or tabs divide
them, lines may end in any way, and empty rows are passed over. A first column without a name is `unnamed`. If the header has a space after each comma, spaces around fields are dropped. An empty field without quotes is null. So are `NULL`, `null`, `\N`, `#N/A`, `<NA>` and `<nil>`, unless the column has other text, and `""`, `NA`, `N/A`, `n/a` and `None` among numbers or times.
Anything else, such as a ragged row or a stray quote, is refused with its line. So is a row with a label like `Total`, `Subtotal` or `Summe` that adds up
the rows above it. One import takes up to 1 GiB of CSV.
A folder gives each file with `.csv` or `.tsv` in its name, but for copies such as `.csv.bak`, and each other with the same header. A compressed one is refused. So is one with another ending beside a `.csv`, `.tsv` or Parquet file, until `--only` says which count.
A first row with a number, a time, `0x` hex, `true` or `false` in it is no header, and is refused. Nor is one with `NULL`, unless another of its words stands above such a value. A new lookup of nothing but words needs `--types` for one column, which confirms its header.

| A column whose values are all | Is |
|---|---|
| Plain numbers of up to 38 digits, such as `18`, `-0.25` or `.5`, without leading zeros | An integer, or else an exact decimal |
| Such numbers, some with an exponent, as `9.5e-06`, or `inf` or `nan` | A double, or an exact decimal if a double would lose digits, or a value such as `0E-18` or `0.10000000` shows a fixed scale |
| ISO dates | A date |
| ISO times, such as `2024-01-02T03:04:05Z`, `2024-01-02 03:04` or `2024-01-02 03:04:05 UTC` | A timestamp. A time without a zone is UTC |
| Anything else, such as `0x1f98` or `true` | Text. `to_address` and `CAST` read it |

A column that would be text, though most of its values look like numbers or times, is refused until `--types` names it. Etherscan's `10/1/2024` needs:

```sh
rebundle import prices prices.csv --lookup --types day=mdy
```

| `--types COLUMN=` | Takes |
|---|---|
| `text` | Anything |
| `number` | Also `+1.5`, `"1,500"`, `007` and up to 76 digits, but not `1,5` or `$5` |
| `mdy`, `dmy` | Dates and times with the month or the day first, with `/`, `.`, `-` or months' names, and AM or PM. A year of two digits is in the 1900s from 69 on |

Later versions keep these types, and a value that does not fit is refused. A decimal may gain digits after its point, and keeps to the 38 that a target can store while all its values fit. A column without values is text until it has some. So is one of only `NA`, `NaN`, `""` and their like, whose first numbers or times need an import without `--append`.

## Which function a bundle gets

Your commands alone decide that, and once your runs have ended it never matters when a refresh ran. A bundle's *recipe* is the newest run that
stands and that wrote or *claims* it, and then the later updates that did.
Each keeps its parameters, packages and options, except `--allow-shrink`, `--allow-other-chain`, `--rewrite` and `--priority`. The checks of a stopped run bind the bundles of its recipe, until later runs have written all that it left.

| A run | Its function goes to |
|---|---|
| Finished, over all that earlier runs wrote, and up to its sources' end or that of all earlier `--blocks` | Its own `--blocks`, and those that earlier runs asked for where its sources had not begun or had ended. Without an end, that includes future ones |
| Over part of the table | The bundles that it wrote, and the blocks that it was first to ask for |
| Stopped half way | The bundles that it wrote. If earlier runs have another function, the function for blocks that it was first to ask for is unknown |
| Either of those, with another function | The function for what it asked for beyond the earlier runs' end is unknown. So is that for all later blocks, if it reached that end or a lagging input held it up |

The end of a run's own source gives it no later blocks if its `--blocks` name an end that the table's earlier sources pass. It may be a patch or a move, so their function is unknown.
Adjoining parts reach the table's end together, in any order.

While such blocks exist, the table is blocked and keeps its rows. `refresh TABLE --using RUN` gives them RUN's recipe, future ones too. That choice
ends if RUN is undone. A later `--using` takes over the blocks that are yet to be made, and leaves the others as they are. A rerun of the table's end
without its updates counts as another function, and so does a Python file with other packages or another `SOURCE`, or one text whose source's name stood for another table, or that works across bundles and was run `--per-bundle` only once. A `redo` without `--blocks` asks for what its run did. Runs of 0.5.0 and earlier did not record their `--blocks`, and count as having had no end.

A table grows to the last block that is claimed and that all its inputs have, but for those that it reads whole. Later blocks are reported, and are not due. So are those before one input begins. Each arm of a union of chains ends by itself, and pruned blocks are never due.
