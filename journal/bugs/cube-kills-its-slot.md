# A `CUBE` killed its slot

**Found by:** An independent test of scans.

**How it showed:** A total by `CUBE` of four keys, two of them addresses, over bundles of 200,000 rows. Eight slots were killed in turn, and the run failed.

**Cause:** Not the sixteen sets, as was suspected. A profile of page faults led to the aggregate's output after it had spilled: many short batches, each with a copy
of up to 2 MB of keys behind its views. A step that runs in memory collected them all, and was charged only for the bytes that they show.

**Fix:** Such a step keeps tight copies of what DataFusion's operators give it. So does a window, which may read a sorted aggregate directly.

**Test:** `a_cube_of_many_groups_fits`

**Cost:** One copy of those batches. A step whose groups do not fit is still computed twice, once in memory and once streaming.
