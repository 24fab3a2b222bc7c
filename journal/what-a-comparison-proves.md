# What a comparison of rows proves

[The oracle](oracle-of-the-rules.md) found two losses that kept the rule for [replacing a bundle](replacing-a-bundle.md). In both, a comparison
was taken to answer for rows that it had never seen.

## Retracted blocks

A bundle that was not free had to keep every old row, except in blocks that an import had retracted since. So after a reorg in `logs`,
a move of `txs` to a short export lost rows in those blocks (seeds 102003697, 102004250 and 102007140).

| Option | |
|---|---|
| Excuse them only while no import comes | The first guess. An edit from `a LEFT JOIN b` to `b` alone brings in no import, and loses what `b` lacks there |
| Compare with the old function's rows on the new fork | It needs a second run of that function, which is what a refresh is |
| **Excuse nothing** | The refusal offers `refresh`, which takes the reorg freely. The move is then compared in every block. It removed code |

The price is one refresh, before a change that is not free, on a table that has yet to take a reorg.

## A table below a move

A table's old imports were those behind its sources *now*, since each change to a source has been judged itself. But a move is judged by the
rows that the source has then. In seed 102008170 a source was filtered, and then became a copy of a spoilt export that had every filtered row.
A table below, last made before the filter, reran freely.

| Option | |
|---|---|
| Call it no loss | Had that table been refreshed in between, the filter would have taken the same rows. But it had them, and nobody said that they should go |
| Trust a source that one run at most has rewritten | A daily append after a move would block tomorrow's total |
| Trust a source whose function has not changed | Nearly every move is an edit, if only of a table's name |
| Count the edits of all tables behind | Two sources that each moved once would block the table that joins them |
| Count the edits on each way from an import | Built (9fe229d0): a row can go and become due again only by two. But it blocked the table below a move and then a fix, which a test of ordinary work caught |
| **Look for an edit before the move** | In the table that moved, or above it |

In that case the recorded imports count. Complete imports are still free then, and so is a declared replacement.

A filter by a lookup that shrinks and grows again around a move is not counted. Lookups have their own guard against shrinking.

## The judge

It no longer excuses retracted blocks. It demands no success after two edits and a new import. And it no longer blames an export where the
new rows have just the one input that the old had, unchanged (seed 102008179): a filter there had been charged with an older version's lag.

Twelve other seeds still break a promise, and none of those loses a row. Eleven are refusals, which `docs/reference/known-issues.md` lists by kind:
ranges that no longer vouch (101003023, 101003968, 102002684, 102007550, 102007649), a second overlap (101001753, 102000063, 102006849), a repeated hint (102006376), a repair (102006551),
and a stale table's publish, where the judge looks wrong (102003999). In 102001568 a run leaves a retracted bundle as it was. These were read, and not traced in the code.
