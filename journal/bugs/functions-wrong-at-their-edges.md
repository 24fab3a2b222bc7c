# Six functions were wrong for odd arguments

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** `lag(x, 0, d) IGNORE NULLS`, `split_part` from the end, `trunc` to 400 places, a pattern with `(?-i)` and `date_bin` of a time gave wrong values. `array_slice` panicked on a huge stride.
- **Cause:** Each is a fault of DataFusion's.
- **Fix:** `exact/edges.rs` and `exact/odd_values.rs` mend the arguments or the result.
- **Test:** `odd_arguments_give_plain_values`.
