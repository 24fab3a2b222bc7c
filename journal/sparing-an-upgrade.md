# Which tables an upgrade spares

## The problem

0.9.0 changes some answers of every language: exact arithmetic through a choice or an infinity, the order of a lookup's matches, pandas' and numpy's conversions, and the marks of columns.
No table may have both releases' answers. But the first daily refresh must not compute a plain decoder's whole history again.

| Option | Verdict |
|---|---|
| Spare the default dialect | The first design. Later fixes made it false, and nothing noticed |
| Spare nothing | Right, but a day's job becomes a rerun of every table |
| List the forms that changed | It permits by omission, and [erred both ways before](meaning-changes.md) |
| Compare a sample of bundles | One rare value is enough to make it wrong |
| Prove it from the plan, at the first refresh | The most exact. But `stale`, the plan of a refresh and the apply are decided in the catalog, which has no planner |
| **A migration proves it from the function's words and its columns' types** | Chosen |

## How it works

A function is spared only if every call in it is on a list, it has no word that minds an order, and it pads no digits and makes no map. If a double can arise anywhere in it,
it may also have no choice, no sum, and no division or power but by constants. Whatever the rule does not know, or cannot read, is computed again. A fix of a listed function must take it off the list.

Python cannot be proven, and neither can Trino's dialect, whose types changed. The proof is of what a function means. It says nothing of rows that a bug of a cache or a filter made wrong, which the changelog lists.

## Runs across the upgrade

Such a run compares its committed rows, but its columns were typed by the earlier release. Typing them again would need the scheduler's checker inside the core's recheck, and a way to change an open run's columns.
So it gets a meaning between the two. Its rows still show that those beside them are older, and the next refresh with work makes them once more.
