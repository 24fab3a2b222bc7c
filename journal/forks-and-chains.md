# Forks and second chains

What this says of one chain replacing another has given way to [Replacing a bundle](replacing-a-bundle.md).

## The problem

A trial of a daily pipeline lost rows twice, each time with exit 0. After a reorg, logs were imported again and transactions were not, and their join kept 0 of the 53 rows in those blocks. And a run from a second chain, with the first one's `--into`, replaced every row. Counts show neither: both inputs were whole, and their files' names vouched for them.

## What is recorded

Sizes are worked out for 540,000 full bundles, before base64.

| Option | Size | Finding |
|---|--:|---|
| Compare the files at each submit | 0 | A table outlives the files that it was made from |
| One digest a bundle | 4 MB | Logs lack the blocks without logs, so two sound inputs differ |
| Each bundle's last hash | 4 MB | Sparse inputs seldom share that block, and an extractor that followed the tip leaves orphans in the middle |
| 16 bits a block | 1.1 GB | One block in 65,536 agrees by chance, so one shared block of two sparse inputs proves little |
| **32 bits a block** | 2.2 GB | Chosen. Ethereum takes about 90 MB, and a sparse import 8 bytes a block |
| 64 bits a block | 4.3 GB | It spares three lines of arithmetic |

Even at 32 bits, two chains of 540 million blocks have an equal fingerprint one time in eight. So agreement counts only once chance would give it less than one time in 100,000: one block among up to 42,000, or five among all.

The first plan put the hashes in the census. But an import's counts come back in one message of at most 1,000 MiB, which 200,000 full bundles would fill, and swaps read censuses in the catalog's loop. So hashes have records of their own, under the census's key, and workers read them 4,096 bundles at a time. That costs an import one more read of the block, hash and chain columns. A bundle whose files change gets a new census even if its counts do not, since two forks can have equal counts.

## When they are compared

A swap cannot do it. Within one bundle, a long reorg looks like another chain. A submit sees whole tables, and the retained versions of their imports, from a snapshot beside the loop.

- A rerun from the same imports reads no hash. A move to another export stops after the first 250 bundles or so that agree.
- The first join of two imports reads all of theirs in its range. The catalog then remembers the result, since records never change. It does so in memory, which needs no format or collection, and pays again after a takeover.
- Two chains can be submitted into one new table at once, and both pass. So a submit carries the censuses that it was cleared to replace, and an open that finds others has it checked again. Unfinished runs count as occupants.

With two sparse imports of 20,000 bundles, an unoptimised build on a busy machine refused their join in 5.5 s the first time, and 0.1 s the second. At that rate 540,000 bundles would outlast the 90 s for which a scheduler waits. The comparison goes on regardless, and a later submit should find it done. That size was not run.

A register of each bundle's forks, shared by all imports, would make every submit cheap. It was not built: imports would have to take turns at it, and a sparse import fits any fork with which it shares no block.

## Judgments

- cryo's logs have `chain_id` and, by default, no `block_hash`. So unequal IDs also show two chains. Equal ones prove nothing against the hashes, and names prove no difference, since `ethereum` is also `mainnet`.
- One import may hold several chains. Each is compared by itself, or two sparse imports of both would differ wherever each had a row of another chain.
- Replacing a union of two chains with one of them is refused, since the other's rows go. A join looks the same, and needs the flag once.
- Any input of the old chain first excused a new one, so a join whose logs were renamed to Base's, and whose blocks were not, replaced every row. Refusing each run that drops an input while a chain comes would refuse a union that also moves to a new export. So a dropped input needs a successor: a new input of its chain, with its columns if the newcomer has them.
- An update reads its own chain by definition, so an upsert from another passed too. A union or a bridge reads the same inputs, and no count tells them apart. The plan does: it replaces nothing if it copies the table's columns, and keeps all its rows or has no others.
- Two inputs that share only forked blocks agree on none. Taking an equal `chain_id` for one chain would refuse a union of two chains' deposits to a third, where the ID is the far end's. So it counts only if each import has one ID and the dispute spans under 1,000 blocks. That is a presumption, so it makes a gap that the option lifts, and never clears a replacement.
- `--allow-shrink` does not lift the refusal. Daily jobs pass it for other reasons.

## Ways round the guard

Each was run, and ended with exit 0.

| Case | Result | Verdict |
|---|---|---|
| An upsert from Base is staged, then published | It takes the table's place | Fixed |
| Base's logs, with other columns, are joined to Ethereum's blocks | 2,000 rows give way to 3,000 | Fixed |
| An update joins a column from Base, and a later one upserts from Base | 0 of Ethereum's 1,000 rows stay | Fixed |
| A union of both chains is upserted from Base, by block alone | 2,000 rows become 1,000 | An assumption |
| Two forks that name no chain, and share only forked blocks, are joined | 0 of 5 rows | A stated limit |

**The staged upsert** has the inputs of a staged union, so refusing by inputs would refuse both. The plan that tells them apart is gone by the publish. So a run records the targets that it reads beside a new chain without being proved to extend them, and the targets behind those. Later runs inherit that, unless they read such a target themselves. A publish or a run into one is judged as the update would have been. The record is of a whole run, and runs from before an upgrade have none.

**The join** passed because any input of the old chain counted as a successor. Asking for the old columns would refuse a union that also moves to a wider export. So equal counts in a bundle will do too, or the newcomer's columns. A move that shows none of the three has the half-edited join's records, and needs the option once. An input with exactly one row in each block of a bundle cannot be told from the blocks by its counts.

**The upsert after a join** was a real loss, since the table had no row of Base's. But its inputs equal a union's, whose daily upserts are plain work. Nor can every update that overwrites be refused: a bridge's rerun overwrites its own column. A record of which chains gave rows would pass a `coalesce` of Base's values into Ethereum's column. So a run records from its plan which imports gave each column, through any tables, and an update overwrites a column only from a chain that is among them. The catalog is asked before the plan exists, assumes the worst, and is asked again only if that would refuse.

Python has no plan. Counting each of its inputs as a giver would keep the loss, and counting none would refuse upserts into a union of two chains' Python tables. So it records a group, of which some import gave the values. The group speaks for a chain if none of its imports is of another. A Python update of a table that Python made from two chains therefore needs the option each time.

A total over an inner join of two chains is given by both. A table with no other columns takes an upsert from either, as a union does.

**The union's upsert** differs from a sound one only in its key, and a sound key need not name the chain: a transaction's hash will do. Both chains were meant to be there, so it falls under "a function means the rows that it returns". So do a `GROUP BY` that merges a union's chains, and an anti join with another chain, which is also how one finds unbridged deposits. An upsert that is written over two imports is a union with a filter too, but is refused, as the same upsert in place is.

**The forks** are two chains by definition, as they agree on no block. Five rows of a real second chain would be the same bytes, and their union must pass. Neither can replace the other's table without the option.

## Whose rows a table has

A table was made by `eth LEFT JOIN base`, and a rerun flipped the two. It read the same imports, so no rule had anything at stake, and 0 of Ethereum's 4,000 rows stayed. So it went for a semi join, and for a union that became a join. The rows that an update had added from Base were not counted as the table's at all.

| Fact to compare | Finding |
|---|---|
| The imports that shape the rows | A semi or inner join with Ethereum shapes Base's rows too |
| Each column's givers | It misses a flip of `FROM` alone, and refuses the fix of one mistyped alias |
| One set of imports whose rows it has | An inner join that becomes a `LEFT JOIN` would look like a union that loses an arm |
| **A group of imports for each arm** | Chosen. Each old group needs a member whose chain the new rows are of |

An inner join's rows are of both sides, so its group cannot show a flip. There the columns decide: a chain loses one to another, and takes one of the other's or keeps none. An arm of its own counts as kept, or a new arm that fills a column of nulls would be refused. The first rule stopped at such an arm, and so passed a flipped full join.

A function without a plan is one group. So the flip of a Python join cannot be seen, nor that of an inner join with only totals, which both sides give. Nor can an upsert over two imports be told from a union with a filter.

| Option | Finding |
|---|---|
| Compare `chain_id` in the old and new rows | Most such tables have none, and it would refuse only after the work |
| Tell a total's argument from what chooses its rows | It mends `sum(l.x)`, and neither Python nor the upsert |
| Refuse every edit of a function of two chains | The least code, but a new column in a plain union would need the option |
| **Record the function, where its plan shows nothing** | Chosen. Its digest and its two sides follow the rows through any tables, and a change of either needs the option |

It leaves out sides that have a chain in common, such as a union and one of its arms: the union's upsert is an assumption above.

Givers and roles both follow columns, but are two records. Roles say what an import may have fed, and forget the rest behind a Python update. Read from them, a join could not compute its own column again after one.

The plan is known only after the first question to the catalog. So a run of several imports into an existing table asks twice.

## Appends

Nothing compared a source's versions, so an append could bring in another chain, or go on from an orphaned block.

| Fact | Used for |
|---|---|
| A chain's name or ID | A source that names one gains no second. Names prove no difference, but a second spelling in one source is rare, and ambiguous |
| A block that both have | It has one hash. That was checked already |
| `parent_hash` | Workers read it as the hash of the block before, and the catalog compares that with the recorded one |

Parents are not stored. That would double the hashes' size, where reading them again costs one column of the new files and of two bundles. Only links that touch a new file count, so an older break does not stop daily appends. Traces and uncles have a `parent_hash` with another meaning, so the column counts only if it matches in some block.

`--allow-duplicates` first lifted the check. The command sets that for every local import once it has checked the files itself, so the check never ran. Imports now take `--allow-other-chain`.

**What cannot be known.** Take logs of blocks up to N, and an append from N + 1, with `block_hash` and no `parent_hash`. In one history, block N + 1 follows the source's block N. In another, it follows a block that replaced it. The files differ only in hashes of headers that they do not contain, and any 32 bytes may be such a hash. So each pair of files is possible in both histories, and a rule that refuses the second refuses every daily append. The same holds for a second chain that no column or folder names. A join with a source that has the new fork does find it.

## An earlier fork

A table from before a reorg replaced corrected rows, since to the guard that looked like the reorg itself. Hashes show that two forks differ, and not which won.

| Option | Finding |
|---|---|
| Refuse every stale table between | A run from it into a table of the same fork undoes nothing |
| Ask the import's present version | Right after a `restore` too. It says nothing of two imports, or of one that is gone |
| Compare when the hashes were imported | Covers those. A counter in the catalog gives the order, so no clock decides |

The second decides where it can, and the third elsewhere. Hashes are compared only where the new input is the earlier one or is out of date, so a rerun still reads none. A reorg can also take a sparse source's row and change no other hash, so a block that the present version no longer has counts as orphaned.

The order is of whole bundles. If an abandoned import of the old fork is appended to in the forked bundle, it becomes the later one. So does an old export that is imported last.

## Rows that rest on every block

Hashes were compared only in the bundles that a run writes. So a total in bundle 0 gave way to one from before a reorg in
bundle 1, and a table without blocks passed on no chain at all. Now the imports that were read whole (`Provenance::spanned`) are
compared in all blocks, for each run whose rows would be replaced.

The gaps between two sources still use the record by bundle (`Provenance::whole`). With the wider one, an old bundle that had read
a table whole before a reorg would make a gap at the tip, which no option lifts. That was reasoned, and not built.

Plans are not traced through whole tables. So an update may overwrite from one only if it is of the rows' own chain, and the flip of
a join between two chains that are both read whole goes unseen.
