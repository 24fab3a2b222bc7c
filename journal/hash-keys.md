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

- A **segment** has 21 bytes for each hash and bundle. It is a cache: one that is lost or fails its checksum is made again.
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

## What still grows

- A new version reads only its new files, but merges the whole index: up to 256 inspections, each with two requests for each segment.
- Every sixteenth append of a few files reads the files of the small parts again, to make one of them.
- If a hash is in two bundles, if a key is neither bytes nor hex, or if the list of a `NOT IN` may have a null, the function's own
  keys are computed. That is shared between workers too, but it depends on the function, and is not recorded.
- None of this has been timed on a large table.
