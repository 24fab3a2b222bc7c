# Knowing that a hash is a key

A join by transaction hash alone is right only if no hash lies in two bundles. Until 0.5.0, each submit
[read every hash of its sources](bugs/hash-in-two-bundles.md), on one core of the scheduler's machine. That was measured at 887 MB of
source a second, so 4.2 TB would take 79 minutes, and pass the scratch limit at 0.8 TB. Nothing was remembered. And since the answer was
about bundles, such a join could be neither split nor share a scan.

## Options

These were weighed by reasoning. Only the chosen one was built.

| Option | Verdict |
|---|---|
| The same check on one worker, with its verdict recorded | Still one machine, and any append starts it again |
| Each worker reads the whole column, and keeps its share of the fingerprints | Writes nothing, but multiplies the reading by the number of shares |
| A Bloom filter for each file | A new file must be tried against all of them, and each false hit reads an old file |
| Index at every import and commit | Every table pays, though few are joined by a hash alone |
| One sorted index, merged on each append, and probed | An append would cost only what it adds. But a rerun of one bundle outdates the whole index |
| **Sorted segments for batches of files, merged by bucket** | Chosen. Workers need such a shuffle to share the work at all, so keeping it costs only storage |

## The design

- A **segment** has 16 bytes (at first 21) for each hash and bundle. It is a cache: one that is lost or fails its checksum is made again.
- A **part** of a column's index is the segments of up to 512 files or 8 million rows. It serves any version that has all those files, so
  replacing one file has one part read again. Each is recorded as it ends, so a takeover loses little.
- A **fact** is about a set of columns at given versions: whether any hash is in two blocks, and which bundles share one. It covers the
  columns together, since a hash that each of two tables has once can still lie in two blocks.
- If no hash is in two blocks, the places where the proof of `cross_bundle` leaned on a hash count as local to a block. Only those
  places do, since only they have the check that fails on a null hash.
- A repair replays a function over other rows than were checked, so it takes such a step a whole bundle at a time.

The old fingerprint had 64 bits. Five billion hashes make 1.25 × 10¹⁹ pairs, against 1.8 × 10¹⁹ values, so half of all such chains would have
been refused for a collision. It now has 96.

## The first submit

One thread sorted every segment and every comparison, while the readers waited. Now each bucket is sorted apart, by one integer, on
four threads. A hash that repeats in the next row gets no new fingerprint, and a comparison merges only hashes that have two sightings.

In one profile of the mixed dozen's first dry run on 16 bundles, the sorts fell from 1,167 samples to 484, and the workers in all from 5,010
to 4,160. Two other pairs showed no gain in CPU time beyond their noise. The machine's load was about 250, so **the gain in wall time is not measured.**
A third of what is left is the kernel's, since each inspection is a new process. A lone worker of 8 slots runs one user's inspections one at a time.

On hex text, `fingerprints` then took 507 of the index's 1,260 samples, mostly in testing digits one by one. A hash of 64 digits is now decoded at once.

## Thirteen billion rows

On 800 slots and MinIO, the index had not ended after 440 s. Its 0.6 TB of reads and writes should have taken 27 s. A comparison was 256 shares, and each asked each of 4,800
segments for a directory and then for 130 KB. MinIO reads a whole MiB for either, so 156 GB cost it 2.6 TB. These figures for that size are computed:

| Change, each on top of the last | Requests of a comparison | What MinIO reads for it, TB |
|---|--:|--:|
| Before | 2,460,000 | 2.6 |
| No directory | 1,230,000 | 1.4 |
| 64 shares | 310,000 | 0.48 |
| Segments of 4 million entries, not 2 | 137,000 | 0.30 |
| Entries of 16 bytes, not 21 | 137,000 | 0.27 |

- **No directory.** Fingerprints are spread evenly, so an entry's place follows from its value. The writer measures the greatest error, the *drift*, and the record keeps it.
  A read is wider by that, about 7%. A skewed segment is only read more widely. Each 4 KiB page has a checksum.
- **Entries** count their blocks from a multiple of 2²⁹ that the record has. The fingerprint keeps its 96 bits.
- **A share** of 116 million entries cuts them into partitions as they arrive, spills 1.9 GB unsorted, and sorts the partitions on four threads. Before, one thread merged sorted runs.
- **A segment** is sorted and stored while the next one fills, and a late upload is raced.
- The catalog records each part as it ends, in writes that parts share. It reads no segment.

| Option that lost, by reasoning | Why |
|---|---|
| Each directory in its part's record, passed in the questions | Megabytes of records, and 256 buckets are too coarse to look one hash up |
| A share for each of 200 places | Twice the stripes. The comparison needs little CPU, and 64 shares already use every worker's network |
| Segments of 8 million | Their upload could not overlap the reading, and fewer objects load the store's machines less evenly |
| Fingerprints of 64 bits | A chain would seem to repeat a hash, as above |

## After an append

A fact lists the parts that it compared. If they are all still there, only the hashes of new parts can add a repeat, so those are *sought* in the old segments and the findings are added.
A fact without repeats also survives the loss of parts. Any other change has all compared again.

Any unmerged segment may have any hash, so seeking reads most of the index. Hence a **merge**, which writes eight or more large parts again as segments that do not overlap. A hash then costs about
64 KB of each merged part. A part is merged only if that doubles it, and never with the last 1,000 blocks, which a reorg may replace. Only imports that have changed are merged, in the background.

**The cost cannot follow the appended rows at every size.** Each new hash needs a read of its own, or all must be read. At 13 billion rows, a block's hashes take tens of MB, and a day's take the whole index, though no sorting.

## Ahead of the submit

On one machine, a first run of the twelve mixed models was slow for two reasons: the index, and that the waiting model missed the shared scan. No cheaper index mends the second, and a run may not start before its verdict.
So the catalog begins the check when a table of logs and its transactions are both imported, and renews any fact that a user has asked for. The guess only decides when work is done.

Indexing every import lost again: traces would double the cost, and a submit would wait behind them. Holding the other eleven runs back lost too, since it makes users wait for each other.

## Measurements

On four cores of a shared machine at a load near 90, with test builds and the stand-in. So CPU time and bytes say more than the clock. Each figure is one run, on 250 million synthetic rows with 140 million entries.

| | Before | After |
|---|--:|--:|
| The first check: s, CPU s | 34, 74 | 27, 61 |
| Its requests | 9,416 | 4,964 |
| The index, MB | 2,935 | 2,245 |
| The most memory of one process, MiB | 333 | 347 |
| With an append of a bundle, its import included: CPU s | 27 to 29 | 9 |
| The merge, once: CPU s, MB written | | 29, 2,233 |
| The check after an append of two blocks: s, CPU s | 14, 29 | 0.4, 0.4 |
| The MB that it read | 2,965 | 42 |

The profile is now flat: sorting has a quarter, and no function has a tenth. The twelve mixed models on 40 bundles of 54 MB, twice each, once the cluster was idle after the import:

| | Before | After |
|---|--:|--:|
| A first run over a rerun, by the clock | 1.22, 1.22 | 0.80, 0.99 |
| By CPU time | 1.30, 1.37 | 1.07, 1.01 |
| By bytes read | 1.49, 1.62 | 0.98, 0.97 |
| The import and its upkeep, CPU s | 36, 35 | 37, 38 |
| Its upkeep alone | 6.5, 5.5 | 9.6, 9.6 |

**The import pays** with 20% more bytes read, about a tenth more CPU time, and 6% more storage, all after it has returned, and even if nobody joins by a hash. A submit that follows it at once still waits for the rest.

## What still grows

- Each check lists its tables' files, and reads the records of all parts.
- A merged part goes with any of its files, so correcting one old file has all of them read again.
- Every sixteenth append of a few files reads the files of the small parts again, to make one of them. If the tables have a repeated hash, all is then compared again, as it is after a reorg.
- Tables that runs write are neither merged nor checked in the background.
- If a hash is in two bundles, if a key is neither bytes nor hex, or if the list of a `NOT IN` may have a null, the function's own
  keys are computed. That is shared between workers too, but it depends on the function, and is not recorded.
