# Lines across a `--replace`

[Counts speak only along a line](replacing-a-bundle.md#counts-speak-only-along-a-line), and each `--replace` began a new one. So a table that was made before it was refused as a source, even if no row had changed.

The black-box test met that with three versions of one import. `derived` had the first, its source had the second, and the import was at the third. They were not quite the same rows: each had its import's name in one column.
The same commands lose data if the second version has placeholders and the third has the true values again.

| Option | Verdict |
|---|---|
| Let a table follow its own source to any later version | It needs no reading, but takes those placeholders. The oracle counts that as a loss |
| Compare the run's output instead of refusing | A proof, but no edit can pass it |
| Keep the line where the rows' sums are equal | A proof for moves, edits and publishes alike. By itself, it leaves the black box's case |
| Also keep it where only columns with one value throughout differ, and count those changes | Built first. It [lost rows](bugs/spoilt-constant-passes-for-a-label.md) to a flag that turned null, and to any mistake in a bundle of one row |
| Take no labels, and have users declare `--stamps` | No guess would permit anything. But the black-box test's workload would have to change |
| **Keep it where only labels differ, while the import has given up the table's** | Chosen |

A *label* is a column with one text in all the old rows that are compared, and another in all the new. A census lists the labels that its bundle has given up, and one that comes back begins a new line.
A later label stands for an earlier one only while the import is still in their line. So a table gives up only a text that its import no longer has, and never goes back to an earlier one. A source with an earlier label than its import is still behind it.

What remains: if a `--replace` gives such a column a wrong text and another gives it a third, a table can take the value between from a stale source. `stale` lists it, and a refresh mends it.

Blocks whose hashes have changed are left out of the comparison, as after a `--from-block`, and so are those that a partial bundle gains. Old files that cannot be read prove nothing, and begin a line as before.
