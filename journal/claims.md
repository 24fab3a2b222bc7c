# Which function gets blocks that no run wrote

**Problem.** A run claimed a table once it had replaced all that older runs wrote. After a year of refreshes that is the first
day's blocks, so almost any run from block 0 took the whole table, even a cancelled one.

**Options.**

| Rule | Fault |
|---|---|
| Compare a run with what the table holds | A bundle's function would depend on when refreshes ran |
| Never go beyond a run's `--blocks` | A fix that names the present end leaves every later day to the bug |
| One pass over the commands, oldest first | Some histories need `--using` |

In a model of 100,000 histories, the old rule gave a function blocks that its `--blocks` left out in 9,243, and a stopped run
another's blocks in 619. A first draft of the pass did neither.

**Choice.** The pass, in `lineage/recipes.rs`. Each block has a recipe, and perhaps a doubt. `--using` is a stored choice that
settles only doubts, so a rival that is later resumed to its end, or undone, decides for itself.

**What failed.**

- The first draft would have removed rows at the upgrade, where the old rule had claimed them and the new one does not. Rows
  whose runs all stand now stay, and their function is unknown.
- The second half of an update left its own bundles in the doubt that the first half had raised. What a run wrote is never in doubt.

**Cannot be known.** Whether `--blocks 0:4000` is a fix or an early era's decoder. The commands are the same.
