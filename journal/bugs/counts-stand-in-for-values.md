# Equal counts cleared an export with other values

**Found by:** An independent reading of the guard on replacing rows.

**How it showed:** A rerun or publish from a second export with equal counts, and nulls or other logs, erased values with exit 0. So did a join to a short export, or an inner join over a hole, if a total or further rows kept each block's count up.

**Cause:** An import with an old one's counts was taken for it, and one that only chose rows had to keep only their number.

**Fix:** Each role records a hash of the functions on its way, without their tables' names, and whether a row that its import lacks costs the table one. The same functions must give the same values from an export with equal counts. Edited ones may put no nulls in their place. A new or unsure import that begins to choose rows must keep the others' values.

**Tried first:** To compare all values whenever the import is another one. That refused every edit that comes with a move, and every total over a longer export: over 20 tests of ordinary work. An independent review then found that the first fix refused the same rows in another order, for sums of doubles and lists, and took a dropped column for a renamed one. It also blocked tables below changes that had passed one by one, and refused corrected values of the same logs. So a table whose own function and imports stay is not judged again, and where indexes stay, other columns may change but for nulls.

**Tests:** `imports/incomplete/equal_counts.rs`. `an_import_may_grow_be_mended_or_be_exported_again_for_longer` required that a move compares nothing, which was the bug. It now requires one comparison a bundle.

**Cost:** A move is held back and compared. Unless it is vouched for, it is refused if the table copies a column that differs between exports, such as `extracted_at`, or if its function has `random()`. So is an edit of a column together with a new inner join.

**Left:** An edit that comes with the move hides any loss that leaves no null, as it does in two steps. So does a table whose functions were not recorded: one of 0.6.0, one with updates, or one that filters by the clock. Later fixes cover [defaults, windows and Python](defaults-hide-an-exports-nulls.md), and [tables that are made anew](table-made-anew-erases-rows-below.md).
