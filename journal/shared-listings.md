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
