# Peaks that grew with the output

Three of the memory benchmark's ten cases missed its 10% bound. Sampling the worker, the slot and
the Python process apart, second by second, showed a different cause in each. Figures are peak MiB
at a tenth, at full size and with a slow store, in single runs of a development build under load.

## The Python self-join: glibc's heap (fc16b4b)

Arrow's pool never held more than 19 MiB, yet the process grew. The function alone, in resident MiB
after 10 and after 1,000 pieces, on glibc 2.36 (pandas is loaded here):

| Allocator for Arrow's buffers | 10 | 1,000 | CPU s |
|---|--:|--:|--:|
| glibc, as it was | 142 | 177 | 4.6 |
| glibc without fast bins | 140 | 683 | 4.9 |
| glibc without its thread cache | 138 | 153 | 4.5 |
| glibc without either | 138 | 144 | 4.7 |
| mimalloc, pyarrow's default | 176 | 151 | 4.1 |
| **jemalloc** | 146 | 146 | 4.3 |

So it is fragmentation, probably by the small remainders of aligned allocations, which those caches
keep from merging. Mapping everything over 128 KiB was flat too, at 126 MiB, but took twice the CPU.
A threshold of 1 MiB changed nothing. jemalloc is the smallest that does not creep. The case went
from 241/368/311 to 247/254/245. Job C's function alone took 0.85 to 1.08 CPU seconds for 10 million
logs, against 0.79 to 1.18. A pyarrow built without jemalloc prints a warning and uses its default.

## Incompressible rows in SQL: a copied constant (75986cc)

The slot's memory fell by 50 MiB just before the end, which is where the last, short batch begins.
DataFusion folds `range(1000)` into a constant and copies it for each of a batch's 8,192 rows: 65 MB
that no pool counts. The small run has only one such batch. Batches are now cut so that the copies
take 4 MiB, and the case went from 221/248/253 to 186/185/185. Long lists that are computed for each
row are still built for a whole batch at once.

## The Python join: the benchmark's own function (030388f, 31d5255)

**The function was replaced.** It held a 128th of its input, so its process went from 97 to 158 MiB
and the case measured that. The new one joins the same inputs to the same rows, and spreads a part
again while it is over 2 MiB. That holds less and does more work. The sizes and the bound are as before.

| Function | Peaks | The Python process, at a tenth and at full size |
|---|---|---|
| A 128th at a time | 242/318/314 | 97, 158 |
| Parts of at most 2 MiB, and jemalloc | 244/271/267, not flat | 98, 108 |
| And files read, not mapped | 241/258/248 | 92, 91 |

The 7% that is left is in the slot, which moves between about 85 and 123 MiB with no trend. A long
run is likelier to touch the top of that. Parts waiting for the store would explain it, but that was
not confirmed. It also once put the slowed self-join at 277 MiB, 9% over the unslowed one.

## The Python row group: where mimalloc puts things (6b8c974, 426692d)

With every Python case run again, the one row group, which had passed at 347/359/317, gave
275/310/304 and missed. The slot rose by about 30 MiB within half a second, and fell back a few
seconds later. Short runs did it too, but less often. A counting allocator showed that the slot's
live bytes peaked at 68 to 76 MiB in every half second once it was under way, while its resident
size went from 161 to 196. So nothing was holding more. The same bytes had moved to other pages.

The slot alone, in repeated runs of the Python case at a tenth:

| mimalloc | Runs | Peak MiB | |
|---|--:|--:|---|
| As it was | 24 | 147 to 197 | some with the counting allocator |
| Never returning pages | 8 | 157 to 197 | |
| Returning them after 20 or 100 ms, and looking more often | 16 | 146 to 180 | |
| Returning them at once | 2 | 111 to 115 | flat, but over twice the CPU |
| Arenas of 32 MiB, not 1 GiB | 15 | 149 to 165 | |
| **And computing on the first thread** | 12 | 153 to 165 | |

Turning off huge pages lowered the base by 30 MiB and left the rises.

The explanation comes from reading mimalloc's source; the addresses were not traced. Inside an
arena it prefers some 32 MiB chunks to others by size class, so a newly opened chunk can draw all
the short-lived buffers away from pages that stay resident until the next purge. Small arenas have
one chunk each. But the search among arenas starts at the thread's number modulo their count, so
adding one changes the order for every thread but the first. With small arenas alone, the SQL row
group gave 207/236/213 and **missed**, and the other seven cases that were run passed. The slot now
computes on its first thread, on a 64 MiB stack from `stacker`.

| Case | Small arenas alone | And the first thread |
|---|---|---|
| Row group, SQL | 207/236/213 | 205/210/208 |
| Row group, Python | 286/279/277 | 284/282/280 |
| Incompressible, SQL | 183/181/185 | 183/183/185 |
| Incompressible, Python | 216/213/215 | 216/216/216 |
| Join, SQL | 342/352/350 | 342/346/344 |
| Join, Python | 236/234/231 | 236/234/230 |
| Self-join, SQL | 183/182/183 | 180/179/184 |
| Self-join, Python | 247/252/246 | 243/251/245 |

Each build ran once, so one run is all that speaks for the second change. The bundle of 80 million
logs was not run again. On 24 ordinary bundles, with the builds alternating, the slot's mean CPU
seconds went from 0.99 to 1.01 in SQL (8 runs each) and from 1.53 to 1.50 in Python (15 each). Its
peak went from 135-167 MiB to 127-134 in SQL, and from 133-164 to 104-107 in Python.

There are two costs. The fix leans on mimalloc's search order, so run the benchmark after upgrading
it. And Rust's handler does not know the new stack, so an overflow should now show as a segmentation
fault, without the message that names it.

## Scratch space and threads (c9d69f7)

Resource limits bound one file, or all of a user's threads, and root ignores the latter. So the
memory watchdog took on both. A fixed limit cannot protect a small disk, and a floor on free space
cannot tell which slot to blame. Killing a slot whose files exceed what is left does both. The price
is that one slot can use only half of a disk.

## Wrong guesses

- **That the join's last 10 MiB were pages that jemalloc kept.** Returning them at once did not
  close the gap. `pa.ipc.open_stream(path)` maps the file, and mapped pages are resident.
- **That glibc's fast bins were as much to blame as its thread cache.** Turning off only those made
  the growth fifteen times worse.
- **That a checkpoint's file overlapped the next one, or that parts in flight made the rises.** A
  checkpoint is awaited before the next file opens, and live bytes were level during the rises.
- **That mimalloc only returned pages too late.** Shorter delays left most of the spread.

## The same rise again, with a new reader

After [the reader](sieves.md) began to open pages late, the row group missed again: 210/234/233 in
SQL. The slot rose by exactly one arena for about two seconds, in four runs of four at full size (167
to 199 MiB) and by less in three of four at a tenth. An open page and each dictionary kept their
compressed bytes, and with them the whole window that they had been fetched in. Letting those go when
the page is opened gave 162 to 164 MiB at a tenth and 164 to 168 at full size, in four runs each.

The whole benchmark then still missed in three cases of ten: the Python row group at 274/305/283, and
the self-join at 163/176/205 in SQL and 230/245/271 in Python.

## Parts that wait for a slow store (44c9721)

The self-join's output now has a dictionary, so its row groups are about a megabyte each, and the
writer's 32 MiB were free for waiting parts. Only a slow store filled them. Development builds, with
each figure from one run:

| Uploads | Self-join, SQL | Self-join, Python | Row group, Python |
|---|---|---|---|
| Parts of 8 MiB, as many as fit | 134/146/172 | 208/225/255 | |
| A part waits for those that filled earlier | 133/146/158, then 131/144/159 | 209/229/253, then 208/226/245 | 256/295/266, then 255/295/264 |
| **And parts of 5 MiB** | 133/142/147 | 209/225/225 | 257/262/261, twice |

Waiting had been rejected before, as giving up concurrent parts on the slow connections that need
them. But a large row group fills several parts at once, and those still travel together. Smaller parts
make more of them. A file of up to 8 MiB still takes one PUT. The price is that the largest file falls
from 84 GB to 52. On 100 bundles the dozen took 31.2 CPU seconds against 31.3.

The row group's rise went too, which was not foreseen. Its live bytes now peak at 65 MiB. The likely
reason is that it no longer needs a fourth arena, so a little more live memory could bring it back.

## The self-join sits on the bound

Two runs of c4ac944 gave the self-join in SQL 138 and 135 MiB at a tenth, and 148 and 149 at full size.
The first passes and the second does not. d1f104d gave 139 and 145. The manual has the second, which was
a run of every case. What the last 10 MiB are was not traced.
