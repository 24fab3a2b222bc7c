# Bundles that a rerun leaves unchanged

On real machines the store is the limit, and the dozen writes 1.9 bytes for each that it reads. Many fixes
change few bundles, yet every bundle was uploaded again. Identical runs do not write identical bytes, as
splits move the files' edges, so checksums of files cannot find them.

## The digest

A run that changes everything may be 5% slower, which leaves about 12 ns for an output row of 150 bytes.

| Option | Verdict |
|---|---|
| A sum of XXH3, or an XOR of anything | Anyone can put rows on a chain, and choose some that cancel. Under XOR a row that is there twice vanishes |
| LtHash, or a sum of SHA-256 | SHA-256 alone takes 0.65 ns a byte here, eight times the budget |
| A polynomial hash of each column | The fastest, but it depends on the order, and that of a `UNION ALL` follows the batches' sizes |
| Digests of the old files, made on demand | Nothing on a first run, but reading them costs the store what writing them would |
| **NH for each row, then AES, summed** | Chosen, and the only one built |

This is the keyed MSet-Add-Hash of Clarke and others (2003), over a function that hashes and then encrypts.
Each 64-bit word of each column has its own key, so two different rows have one NH with a chance of about
2^-64. If two multisets differ, some row occurs more often in one. Unless it collides with another of the
*d* rows that differ, its AES value is independent of theirs, and the sums agree by a chance below 2^-64. So
a bundle is wrongly unchanged with a chance of about *d* in 2^64, however its rows were chosen. Counts of rows are
compared too. A list's items and a long value's chunks each add such a term.

That holds for rows chosen without the key. The catalog draws it once, and gives it only to schedulers and
workers. A table's UUID would have saved a record, but it is in every published path. One key serves all
tables, and names and types count where field IDs do not, so two tables can be compared.

Where the order is asked for, each row is tagged with the highest block so far and its place since then. That
still adds up, since such a function is cut only between rising blocks.

A row of eight columns and 148 bytes takes 11 to 14 ns at best, in any layout, on a machine at a load of 150
or more (`cost_of_a_row_of_transfers`). Views took 24 ns before values of one length had a path of their own.
In a profile of the dozen at 2553ed8, digests are 3.3% of the slots' CPU. The code is scalar. By a count of
instructions, NH over 32-bit lanes with AVX-512 would save nearly half, but it was not built.

My first version keyed only the columns by their names. A test showed that a column of zeros could be renamed
unnoticed, as zero times any key is zero. The cipher's key now follows from the whole schema.

## When to compare

| Design | `scheduler.comparing` |
|---|---|
| Make no digests | `off` |
| Upload, and drop the upload if the rows are equal | `write_first` |
| Encode into memory, and upload if they differ | `hold`, in 2553ed8 only |
| Only digest, and compute again if they differ | `digest_first` |
| **Upload until few bundles are seen to change, then digest first** | `learn` |

`bench/run rerun --bundles 100 --mean-rows 40000 --hot-share 0.01 --store-total 0 --up='--slots 3 --slot-memory 1GiB'`,
at 2553ed8. The source is 331 MB, and one hot bundle is 29% of it. That one changes only at 100%, so 5% of the bundles are
2% of the bytes. Each cell is one run on that loaded machine, with only the data path optimised, so CPU is good to about 10%.

| MB written (CPU s) | 0% changed | 5% | 50% | 100% |
|---|---|---|---|---|
| `off` | 682 (9.0) | 690 (10.9) | 680 (9.3) | 683 (9.3) |
| `write_first` | 684 (9.4) | 684 (10.9) | 680 (10.3) | 682 (10.5) |
| `hold` | 181 (9.9) | 18 (11.6) | 413 (10.3) | 684 (10.1) |
| `digest_first` | 4 (5.9) | 18 (7.4) | 237 (10.1) | 686 (14.3) |
| `learn` | 14 (5.6) | 28 (6.8) | 680 (10.3) | 684 (9.9) |

With the store capped at 50 MB/s and 5% changed, `learn` took 10.5 s and wrote 78 MB, and `off` 22.8 s and 683 MB.

`hold` encodes every row, has no bound on memory, and must upload any bundle that is split, as the hot one was in
two cells. `digest_first` read 970 MB at 100%, against 400. `learn` gives up the middle: it digests first only while
under an eighth of recent bundles change, and the uploads that it spares outweigh the input that it would read twice.
At 50% that leaves 440 MB unsaved, and a slow function is never computed twice over half its range.

Hot bundles go first, so they are under way before anything is known. When a run switches, its running attempts
drop their files too. That was not enough: it wrote 115 MB at 5%. So a rerun now begins with 16 ordinary bundles.

## The catalog's rule

The scheduler's copy of the digests is advice. The manifest is only a digest, and the catalog compares it
with what the bundle holds inside the swap. A job that lost a race fails, and its next generation uploads.
So no version is pinned, and collection counts references to the kept files as it does after a rollback.

A bundle records three things that used to be one: who staged its files, for collection; who last made its
rows, for rollbacks and `table`; and who last changed them, for `stale`.

Kept files were first looked up like staged ones. That missed a bit that had flipped under the same ETag, so the
catalog [now reads them](bugs/rerun-keeps-damaged-file.md). A `redo` always rewrites, and equal rows make nothing stale.
