# A refresh erased latest rows that a subquery chose

**Found by:** An independent review.

**How it showed:** With `IN (SELECT max ...)` and a lagging source, a refresh erased the keys whose latest row had moved beyond the table's end.

**Cause:** The subquery reads its table whole. A flow follows only bundled sources, so it saw no total, and the function was exempt from the guard of moved rows.

**Fix:** A total or window over no bundled source ends the exemption, even if it only gives values.

**Test:** `rows_that_a_subquerys_total_chooses_can_move_too`.
