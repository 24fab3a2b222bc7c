# Keying each cache by all that made it

## The problem

Seven shortcuts of 0.8.0 gave wrong rows. Each listed by hand what it rests on, and each list had missed something. A review of all of them
found three more. [The list](../docs/internals/caches.md) now has every key.

## Filters that 0.8.0 wrote

| Option | Verdict |
|---|---|
| Raise the version, and put the reversed columns and the block column in the name | The simplest. But every import would be read again after the upgrade, and no run would skip anything meanwhile |
| Never seek through `hex` of a binary column | Sound, but a join of binary addresses to a CSV of tokens would lose its filters for good |
| An empty entry that says "only addresses and words" | Built. It added 8 bytes for each column and row group |
| **Another tag for the keys of such row groups** | Chosen. It adds no byte, and an old filter lacks the tag, which means "may be there" |

## A stamp in a kept total

| Option | Verdict |
|---|---|
| Look for `DISTINCT` and `GROUP BY 1` in the text | `DISTINCT ON` and the optimiser move a stamp below a total too, so this would be one more list |
| Keep nothing of SQL that calls the clock | Most models have `now() AS updated_at`, and would lose their quick refresh |
| Plan at two times, and compare | Equal plans at two times prove nothing of a third, as with the day of the week |
| **Seal with the stage's own plan** | Chosen. Whatever the time became, it is a constant in that plan |

## A join's table

Naming it by its keys' expressions would confuse two runs, whose columns have the same places and other meanings. So it is still named by its arrays, and holds them.
