# Lookups

## The problem

Of 20 Spellbook models drawn at random, 11 need rows from outside their bundle: tokens, prices, or a factory's pools. The only way to have them was to paste `VALUES`, which stopped at 40,000 rows.

## Where the rows live

Slots are processes of 512 MiB, and five million tokens take 300 MiB with their index.

| Option | Verdict |
|---|---|
| A source like any other, joined by DataFusion | It fetches and hashes the lookup for each call, and a row-wise function is called for each batch |
| A hash table in each slot | A copy for each slot, which leaves too little for the function |
| Built by the scheduler, and uploaded | One object to fetch instead of a file for each bundle of a `--whole` table. But it is one more thing to store, pin and collect |
| **A mapped file in the worker's folder** | Chosen. The first slot builds it under a file lock, so the worker's state machine knows nothing of it |

Only the last was built. A plan carries just the pinned version, and a slot reads its list of files from the store: 42,000 files in each plan would be megabytes for each worker.

The file holds the part of the query that reads only lookups, after its filters, groups and joins. So the limit counts what is really needed, and the check at submit measures it by building it. A file that only picks columns is named by the table's version, and serves other runs. Any other is named by the function and its time of submit too, since a plan's text does not show all that it means.

Mapped pages count as resident in every process that touches them. The watchdog therefore subtracts them, but reads `smaps` only once a slot looks too large, so that other slots pay nothing.

## The join

A join is restated as projections with two functions, one that finds a row's number and one that reads a column by it. A new operator would have kept such a function off the dense path and out of routed scans. Splitting and the proof across bundles look at the plan before that, where a lookup is constant rows, so their rules for outer, semi and anti joins held as they were.

The cost of a `LEFT JOIN` to 100,000 tokens, over job A's, as the slots' CPU time by `perf stat`. The machine was busy, so runs differ by a fifth; [performance](../docs/performance.md#lookups) has today's figure.

| Step | Over job A | Runs of each |
|---|---|---|
| One loop finds the slot and compares the key. Batches of 65,536 rows, read by `interleave` | 40% | 2 |
| A pass for the slots and one for the keys. Batches of 262,144 rows, so that this lookup is one, read by `take` | 23% | 7 |
| The key's offset and its bytes in passes of their own | 22% | 7 |

I had guessed that hashing first would let the reads overlap, but that loop alone took a tenth of the run. The two changes of the second step were not timed apart, and the third step is within the noise. Writing two more columns is part of what remains.

## Python

`transform` is called for each block, and `pyarrow.compute.index_in` would hash the lookup in each call. So `find` asks the slot, which has the worker's index. The table itself is mapped read-only, which means that such a function cannot take the spare process.

## CSV

| Question | Chosen, and why |
|---|---|
| Addresses as text or bytes | Bytes. As text, a checksum's capitals make a join to `hex(...)` or to lower-case text silently empty, and pyarrow compares text with bytes without a word. Parquet's columns stay as they are, so `hex(...)` now matches stored text in any case |
| One bad cell | An error with its line, if most cells are of one kind. Falling back to text would move the error to some later query |
| Long numbers | The narrowest type that keeps every digit, and text past 38 |

A sample file was saved again in 71 ways. 51 gave its rows, or the changed ones that were meant, and 19 were refused with the cause. One differed silently: dates as a spreadsheet's serial numbers, which nothing tells from integers.

## Capitals in text keys

A checksummed address as text missed its lower case without a word. Every key of an index, and every key that probes one, passes through one encoder, so the rule is there.

| Option | Verdict |
|---|---|
| Ignore the case | Chosen for `find`, whose caller cannot change the lookup's column. In SQL, `=` would then mean one thing with an index and another without |
| Refuse capitals on either side | Chosen for SQL. It also refuses two checksummed columns that would have matched, which `lower` mends |
| Refuse only keys that differ in case alone | It needs both spellings in the index. Not built |

The cost, one more pass over keys that are text, was not measured.

## Evidence

`scripts/fuzz --whole` runs the generator's queries with some tables seen whole. Of 16,000, 9,462 ran and none gave wrong rows. After the last change to the index, 4,724 of 8,000 ran, and none did either. It found one fault, a refusal: a join of two lookups that repeats a column's name could not be scanned.

## Left open

- Text that is no key of an index is not checked for capitals: in `rebundle query`, between two lookups, under `OR`, or in DataFusion's join. Nor is hex after `0X`, or without a prefix.
- Each worker reads every file of a `--whole` table. For 42,000 bundles on a distant store that has not been measured, and the check at submit allows two minutes.
- A scalar subquery over a lookup is computed once, but the function is then planned again for each call.
