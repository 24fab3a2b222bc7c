# Keeping a total's ranges

## The problem

After 2% new rows, a refresh of a daily total cost 95 to 105% of its first run: no partial outlived its run.

## Where to keep them

| Option | Judgement |
|---|---|
| Keep a run's partials, and let the scheduler reuse them | Tasks are cut by bytes and slots, so no two runs have the same. The collector, takeovers and lost partials would all need new cases |
| A state for each bundle | No alignment is needed. But 42,000 are 42,000 requests, a day's groups come seven times, and a file of many bundles is read for each |
| Report the kept objects as the task's partial | Saves a copy, but another run may overwrite them while they are read |
| **Sealed objects for aligned ranges, which only workers know** | Chosen, and the only one built |

A task of a first stage tiles its bundles with ranges of 2^k that begin at multiples of 2^k. One with up to half a million rows is a leaf. Above those, every eighth power is kept, with equal groups' states merged. The
scheduler only rounds the ends of such tasks, by a sixth at most. Each object is sealed with the recipe, the range's files and all files of the lookups. So a reorg, an edit or damage needs no rule.

A lost partial must be made again with the same checksum. So a task writes what it has decoded from the bytes that it keeps, and never what it had before encoding them.

Rows are kept only if they are under a quarter of their input. Otherwise the cache would cost a first run more than it saves. Nothing is kept that draws, reads the clock or has an order guard, which must see all rows.

## Not done

- Totals by holder give as many states as rows, and are computed anew. Running balances have [their own design](summarising-windows.md).
- A change to any lookup ends all ranges. The [witness](sparing-bundles.md) could spare them.
