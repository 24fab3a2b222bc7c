# The catalog's state in pages

## The problem

A hundred reruns whose outputs were 98% empty settled 2,700 to 4,600 bundles a second, where the busy day needs 8,000. An empty
bundle cost the catalog as much as a full one: it read its outcome, its partition and the job whose emptiness it kept, and wrote those
and an undo step. That was 700 bytes for good, or 10 GB a day.

`cargo bench -p rebundle-catalog-core` isolates the loop, with the state in memory. **Roofline:** such a job changes about 30 bits, and ruling
on it takes a few dozen comparisons, twice. So a microsecond or two, and all else is bookkeeping.

## The design

Jobs, partitions and undo steps are each kept in pages of 256, in `state/paged/`. A page has up to 12 *shapes*, which are records
without their place and numbers. Each cell is absent, names a shape, or says that the record has a key of its own, as all with files do.
Cells are stored by column, as runs of equal differences, so bundles that commit in order take a few bytes for the whole page.

The rules did not change. They ask for one record, and get it whole. A transaction decodes each page once, and encodes it once.

| Considered | Why not |
|---|---|
| Files in the page too | Large runs commit their costliest bundles first, all over the table. Each commit would rewrite 100 kB |
| A record that overrides its page, with no mark in the page | Every empty job would still look for two records that are not there, and reads were the largest cost |
| Rulings on ranges | It would be a second copy of every rule, to save the few microseconds that are left |
| A type for each kind of shape | A field that someone adds to a record would be dropped silently. Now a shape is the record itself |
| Any number of shapes | A table that is refreshed all day has another run in each bundle, and its last page would grow to 75 kB |
| Moving old records into pages at the upgrade | It would freeze three more record types. The upgrade only marks them, from their keys, and each moves when it is next written |
| A binary page | The columns are under a tenth of what a request writes. JSON keeps one way to read, check and migrate records |

## Figures

Ten tables of 5,000 bundles, 2% with a file, and 100 jobs of a run in each request. Times on this shared machine vary twofold, and the counts are exact.

| Each job | Microseconds | Records read | Bytes written | Bytes kept |
|---|--:|--:|--:|--:|
| A first run | 24 → 5.9 | 4.2 → 0.25 | 730 → 76 | 707 → 44 |
| A rerun | 116 → 11.5 | 10.3 → 0.55 | 1,301 → 121 | 700 → 26 |
| Its rollback | 109 → 19 | 10.3 → 2.6 | 1,211 → 132 | 542 → 22 |
| Listing the table, as Iceberg and `publish` do | 10 → 0.6 | 1 → 0.02 | | |
| Expiry of three passes and the rollback | 76 → 5.2 | 7.0 → 0.17 | 1,058 → 35 | |

Six of the ten reads were no bundle's: each ruling read the holes of both runs again, and the retractions of their imports. Those are now read once a request.

**Pages only pay if a request has many jobs of a run.** With 5 jobs of each of 100 runs, a rerun's job went from 172 to 96 microseconds, and from 1,774 bytes written to 1,038.

**Bundles with files gain little.** With a file in each and in random order, a job reads 4.1 records where it read 5.6, and writes 5% more.

The first table's figures are with the system's allocator. The benchmark now has the product's, and the same rerun takes 9 to 11 microseconds. Its profile is flat.

## Unchanged bundles borrow their files

A bundle that keeps its files named them three more times: in its job, its partition and its undo step. The job that staged them has them in its manifest, which never
changes and is never forgotten. So a record is stored *bare* if filling it from that manifest gives the very same record back, and it then fits a page. A repaired bundle
fails that test, and keeps its own key. The test is made only where the manifest has been read anyway, so a rerun that changes rows pays nothing.

| An unchanged bundle with a file, in random order | Records read | Bytes written | Bytes kept |
|---|--:|--:|--:|
| Before pages | 12.1 | 2,816 | 1,098 |
| Pages alone | 7.3 | 2,984 | 1,099 |
| Borrowing | 7.3 | 2,001 | under 10, and the first frees its partition's 470 |

In block order it reads 4.9 records and writes 610 bytes, and takes about 44 microseconds. That misses the 10 that were wanted. What is left is the lender's own record,
which each look decodes, and whose count of references is rewritten. Keeping that count in the page would save the write only in block order.

## What else a request repeated

| Change | Gains |
|---|---|
| A bundle's list of remakes is in pages too | A rollback of mostly empty bundles reads 0.5 records a job, from 2.6. A refresh's commits had read theirs one by one, in the loop |
| An empty bundle's ruling reads only its runs' holes | It decodes no provenance, which grows with a source's appends. Not timed |
| The server keeps short scans, until a write to their folder | The commits of joins, updates and undos scanned histories in each of three looks. Not timed alone |
| Manifests, statuses and digests visit 16,384 records at a time | Memory grows with a table's files, and not with its bundles |

**A wrong guess.** Rule 1's check, `Swaps::rule`, was suspected of slowing reruns. A function of one import never builds a rule, and one of two costs 0.1 more records a job and no
time that can be measured in memory. What it did cost was those scans.

**Two mistakes.** An import's steps were first put in pages too, which saved nothing. And a new name for a stamp broke the tests that rerun an old migration on new records.

## On real processes

`bench/settling.py --bundles 7000 --bundles-per-file 20 --tables 32 busy`, once each, on 8 cores of an overloaded machine. Both gave the right rows. The build
before is optimised. The one after is a test build, with its assertions, and also has the scheduler's pages. So the times understate the gain, and are not these pages' alone.

| The rerun | Before | After |
|---|--:|--:|
| Bundles a second | 2,007 | 5,598 |
| The catalog's CPU for each, ms | 0.60 | 0.11 |
| Both roles' state for each, with garbage, bytes | 776 | 118 |
| The catalog's peak, MB | 700 | 464 |

The workers took two thirds of the CPU afterwards. The targets of 25,000 a second and 50 bytes have not been shown on real processes.
