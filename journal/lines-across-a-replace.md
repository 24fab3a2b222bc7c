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
| Keep it where only *labels* differ, while the import has given up the table's | Built second. A label was a column with one text in all old rows and another in all new ones. A table [took a placeholder](bugs/wrong-text-passes-for-a-label.md) from a stale source |
| **Keep it where the sums are equal, but for the columns that users declare as `--stamps`** | Chosen. No guess permits anything. The black-box test now declares the column with each import's name |

Nothing in the rows tells `monday`, `tuesday`, `wednesday` from `ok`, `?`, `fine`. So only the user can say that a column does not matter.

Blocks whose hashes have changed are left out of the comparison, as after a `--from-block`, and so are those that a partial bundle gains. Old files that cannot be read prove nothing, and begin a line as before.
