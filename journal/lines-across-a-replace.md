# Lines across a `--replace`

[Counts speak only along a line](replacing-a-bundle.md#counts-speak-only-along-a-line), and each `--replace` began a new one. So a table that was made before it was refused as a source, even if no row had changed.

The black-box test met that with three versions of one import. `derived` had the first, its source had the second, and the import was at the third. They were not quite the same rows: each had its import's name in one column.
The same commands lose data if the second version has placeholders and the third has the true values again.

| Option | Verdict |
|---|---|
| Let a table follow its own source to any later version | It needs no reading, but takes those placeholders. The oracle counts that as a loss |
| Compare the run's output instead of refusing | A proof, but no edit can pass it |
| Keep the line where the rows' sums are equal | A proof for moves, edits and publishes alike. By itself, it leaves the black box's case |
| **Also keep it where only labels differ, and count those changes** | Chosen, and the only one built |

A *label* is a column with one value in all the old rows that are compared, and one in all the new. A census counts how often its bundle was relabelled. It has the rows of another in its line only if that count is no lower.
So a table may follow a label that the user gave by `--replace`, and never goes back to an earlier one. A source with an earlier label than its import is still behind it.

What remains: if a `--replace` changes such a column by mistake and another changes it back, a table can take the value between from a stale source. `stale` lists it, and a refresh mends it.

Blocks whose hashes have changed are left out of the comparison, as after a `--from-block`. Old files that cannot be read prove nothing, and begin a line as before.
