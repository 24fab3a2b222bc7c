# Summarising windows

## The problem

After 2% new rows, a refresh of a running balance cost 95 to 105% of its first run. That run wrote 19 times its source to the store, since every row went through
a partial before its window was finished, and each edge went on with all its columns.

**Roofline.** A first run must read its source twice, and bring together one row for each key and bundle. A refresh must find the earlier totals of the keys that its new
rows have. Those are spread over every range of the history, so it reads O(new + keys), and O(new) where keys are few.

## The design

1. **Two passes.** The first sends a *summary* of each bundle: for each key, its totals and the arguments of its edge rows. The second reads the source again, and joins the answers.
   A key's first bundle gets no answer. Rows are written to a partial first only if they might come out otherwise a second time.
2. **A run says which bundles it wants.** Other bundles' summaries come from [kept ranges](kept-ranges.md), merged where that leaves fewer. Of a large summary, only the keys that pass a
   Bloom filter of the wanted bundles' keys are sent on. This also serves `--blocks` and repairs.
3. **A refresh spares old bundles** if the cutter has made every stage from a window that only looks back, and the catalog finds no change in the input up to them. The scheduler
   gives each the digest that it has, and it is committed as unchanged. If that fails, as for a lost file, the refresh tries again and spares none.
4. **A partial's runs are merged** on scratch, sixteen at a time, so that a reader makes one request where it made sixteen.

First sightings (`QUALIFY row_number() ... = 1`) take the same path: each piece's first rows are their summary.

Both passes must put the same rows at a bundle's edges, even where the order ties. Sorts that spill are not stable, so rows are numbered as they are read, and that number breaks ties.
Breaking them by the rows' values would have been cheaper, but `ORDER BY block_number` would no longer follow the files.
Sums of doubles are never merged, so a refresh adds them in the order that a new build does.

## What was weighed

None of these was built.

| Option | Why not |
|---|---|
| Keep nothing, and read the old source through the filter | An estimated 20% of a first run, and more where a function decodes events |
| A checkpoint for each range of keys | If one is lost, its task needs every bundle. Ranges of bundles mend themselves |
| Stand for a key by a 128-bit hash | It halves a summary, but anyone can choose addresses. A hash that resists that costs as much as it saves |
| Make only the new bundles stale | Then nothing is committed for old ones. But reorgs, forks, repairs and half-rewritten tables all go by "read whole", and each would need a prefix |

## Figures

`bench/run totals --cores 4 --repeats 1`, on cores of their own of a machine with a load of 80 to 120. One run each, so distrust differences under a fifth. Every answer equalled DuckDB's.
These are of steps 1 to 3. Neither step 4 nor first sightings have been timed.

| First run of 5 million rows | Before: s, CPU s | After | DuckDB, in those two runs, s |
|---|--:|--:|--:|
| `balances` | 3.20, 8.5 | 2.12, 6.3 | 2.53, 2.74 |
| `lag` | 1.43, 3.4 | 1.14, 3.5 | 1.48, 0.94 |
| `one_key` | 0.92, 2.3 | 0.65, 1.7 | 0.60, 0.65 |

| 10 million rows, `--refresh` | First run: s, CPU s | Refresh | Its share of the CPU | DuckDB, s |
|---|--:|--:|--:|--:|
| `balances` | 4.66, 14.1 | 1.10, 2.32 | 16% | 6.13 |
| `lag` | 2.95, 9.0 | 0.46, 0.59 | 7% | 2.81 |
| `one_key` | 1.62, 4.4 | 0.36, 0.41 | 9% | 1.53 |

So `balances` misses the aim of 10%. Nine in ten of a bundle's rows have a key of their own there, so its summaries are not merged, and all are read. A first run's profile is flat: no function has 5% of the slots' time.
Step 4 made 2 requests of 20 in its test.

The first build kept nothing of a `lag`, and spared nothing: numbering the rows as they are read was a window without the block among its keys, which ended the proof that rows stay in their bundles.
Every answer was still right, so only a test of what is kept showed it.

With all four steps, on 20 million rows and the same kind of machine, once each:

| | First run: s, CPU s | DuckDB | A refresh's share of the CPU |
|---|--:|--:|--:|
| `daily` | 0.96, 2.2 | 0.55, 1.6 | 17%, which is 0.28 s |
| `distinct` | 3.47, 10.5 | 1.68, 6.4 | |
| `many_keys` | 2.94, 9.1 | 2.21, 7.2 | |
| `first_seen` | 4.91, 13.2 | 4.53, 16.7 | |
| `balances` | 8.70, 25.4 | 11.61, 43.4 | 18% |
| `lag` | 4.43, 13.4 | 4.61, 17.8 | 8%, of 10 million rows |
| `one_key` | 2.75, 8.0 | 3.23, 9.4 | 10%, likewise |

In a refresh of `balances`, receiving, copying and hashing the old summaries take about a third of the CPU, and the rest of the profile is flat. Decoding them in place might save an eighth,
which would leave 16%, so it was not built.

## What stands in the way

- With about as many keys as rows, a refresh reads all summaries. That does not shrink as the history grows. An index by key would, but only for a few hundred new keys.
- Each spared bundle is still a commit, and a look at its file.
- A window that is ordered by a time is computed in full, since nothing proves that times rise with blocks. So is one that looks ahead, and any after a change to a lookup.
- A `lag` over a join or a union, or a window over another's result, spares its old bundles but keeps no summaries.
- A total by holder has no bundles to spare. Its whole table is written again.
