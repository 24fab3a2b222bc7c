# An upgrade reordered a pending submit

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A submit that 0.1.0 had recorded and not opened overwrote a later run.
- **Cause:** It had no reserved number, so it took the next.
- **Fix:** A migration gives it a number that nobody has reserved. The catalog refuses it, unless it had opened it
  already.
- **Test:** `submitting::a_submit_that_format_1_left_unopened_is_refused_and_so_overtakes_no_later_run`. It fails with
  the fix switched off.
- **Cost:** That submit, which was never answered, must be sent again.
