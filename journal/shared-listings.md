# Versions of a source share their listing

In 0.5.0 each version stored its whole listing, and counted a reference to every upload. Appending one file to 42,000 tiny ones
stored 18 MB and held the catalog's loop for 2.7 s. With real files, an append each minute would retain an estimated 0.9 TB of state in a week.

| Option | Finding |
|---|---|
| A log of changes on top of a full listing | Reading a version replays thousands of appends, and folding them is the long turn again |
| Shared pages of 500 files | A backfill shifts every later page |
| Pages by range of blocks | Unsorted files all begin in one range, and so fill one page |
| **A tree of pages that end where a key's hash says so, named by their content** | Chosen, and the only one built. Files that are added anywhere change one path |

A page has about 32 entries. It counts the versions and pages that refer to it, and holds its own uploads. So equal listings have one
root, two versions are compared by the pages that differ, and undoing an import adds one reference.

On 5,000 uploads, whose state has 1,163,479 bytes, in `catalog-core/tests/core/listings.rs`:

| | Records read in the loop | Bytes added |
|---|--:|--:|
| One file at the end; the start; the middle | 69; 58; 50 | 8,253; 5,983; 5,501 |
| Undoing that | 27 | 262 |
| Expiring four versions | 148 | 0 |

Beside the loop, an append still reads, checks and hashes the whole listing, and a run fetches all of it. The upgrade reads each
retained version once.

## What else an append left behind

Each version also had its own list of [stamps](censuses.md) and of marks, with a range for every earlier append. At about 150 bytes for both,
a chain that gains 16,000 bundles a year would by then retain an estimated 24 GB of them for a week of appends each minute.

| Option | Finding |
|---|---|
| Pages like the listing's | Not built. They need counts of references, for lists that only a few calls read |
| Each version as a change to the one before | The newest is read most, and expiry would have to fold the oldest into the next |
| **Each version as a change to the one after** | Chosen. The newest is whole and is still written whole, and expiry only deletes |

`a_late_append_and_its_run_store_no_more_than_early_ones` finds 3,861 bytes for each of its first 50 rounds, and 3,635 for each of the last, without
pages. Of those, 2,820 outlast the retention time.

## Outcomes

A job's outcome and its run's records are never deleted.

| Option | Finding |
|---|---|
| Fold a closed run's outcomes into ranges | Not built. A run that follows an append has one job, so it saves nothing there. Rollbacks, repairs and collection read single jobs |
| Drop the files from a record once nothing refers to them | Not built. A late commit with another manifest could no longer be told from a copy |
| **Compress SlateDB's blocks with Zstandard** | Chosen. It serves every record of both states, and older tables are read as they are |

After 200 appends of one bundle, each followed by a run, on real processes:

| | Plain | Compressed |
|---|--:|--:|
| The catalog's largest table, bytes | 2,336,673 | 570,005 |
| The scheduler's tables, bytes for each run | 3,500 | 930 |

So a year of such rounds each minute comes to an estimated 0.9 GB in the store, and to 1 GB more of censuses on a busy chain. None of it is
read at a takeover. But a request on a table still reads a record for each run that has ever written it.

## Imports in pages

An import's body of 128 MiB held about 62,000 real files, and was refused only after all had been uploaded.

| Where pages wait | Finding |
|---|---|
| In the catalog's memory | After a takeover the client must send them again, and cannot tell whether its first try had acted |
| In the state | Values of 16 MiB would pass through the log that commits wait for |
| **In the data bucket, named by their content** | Chosen, and the only one built |

One worker still checks the whole listing, so that is limited to 900 MiB, or about 400,000 real files. The test sends 18 MiB.
