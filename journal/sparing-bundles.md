# Sparing the bundles that new pools cannot touch

Pools and prices grow every day, and each bundle that joins them rests on all of their rows. So the daily refresh of such a table
computed its whole history, to find that a few bundles had changed.

## Where to keep what a bundle looked for

| Option | Verdict |
|---|---|
| Nowhere: read each bundle's keys again, and compare them with the changed rows | It reads the source, which is most of the work |
| In the catalog's state | 5,000 keys in each of 42,000 bundles are about 1 GB for a table, even as 32-bit hashes |
| In the footers of the bundle's files | An inner join that missed everywhere has no file, and an unchanged bundle keeps an older function's |
| In files that the catalog knows, so that a plan leaves spared bundles out | The quickest. But they would keep the provenance of the old pools, and each guard on forks and holes would need an exception |
| **In memos that only workers know** | Chosen, and the only one built |

A job's *memo* has the keys that it probed, each with its first and last time, and the digest of its rows. It is sealed with a hash of its plan, its input files and
all entries that the sides have under those keys. A refresh's job works out that hash on the new sides. If it is equal, the job reports the old digest,
and from there it is any [unchanged bundle](unchanged-bundles.md). So the old version of a lookup is never needed, and no guard, undo or commit rule changed.

A memo is overwritten in place, and goes with its table. A lost, torn or foreign one fails its seal. An as-of join also hashes the last entry before each key's
first time. A scalar subquery's value, and a side with no key, are in every seal. `NOT IN` is three probes already, so it needs no rule.

A side that is too large to index is built anew for each bundle, so its entries are not at hand. Its memo has a span of times, open towards the past for an as-of
join, and its seal has the files whose footers reach that span.

## What it spares

`refresh/sparing.rs` counts the bundles that are computed, of 20 old ones.

| Change | Old bundles that change | Computed before | Computed now |
|---|---|---|---|
| A day's pools, of which an old swap named one | 1 | 20 | 1 |
| Two tokens, of which an old swap named one | 1 | 20 | 1 |
| A day's prices, which had lagged by ten minutes | 1 | 20 | 1 |
| The last price before a long gap is corrected, as of | 4 | 20 | 4 |

A spared bundle still costs a task, a read of its memo and a commit. A refresh's commit no longer reads the files that it keeps.

## Left out

A recipe with updates runs as a replay, whose later steps read temporary files, so no seal could match. Stages move rows between bundles.
