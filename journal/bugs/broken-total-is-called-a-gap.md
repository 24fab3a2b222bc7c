# A broken total was refused for a gap

- **Found by:** An independent test of daily work.
- **How it showed:** A missing column was reported as missing blocks.
- **Cause:** The query's own error waited, and the target was judged as if it had blocks.
- **Fix:** Without blocks, that error comes at once.
- **Test:** `a_total_that_cannot_be_planned_is_refused_for_that`.
