# Six functions were wrong for odd rows

- **Found by:** A reading of DataFusion's fixes since 56.1, and a comparison of each function's columns with constants.
- **How it showed:** `map` gave one row's values to another's keys. `array_length` panicked below an empty list. `array_concat` made an item of a null list, and `array_has_any` was false for one. `to_timestamp_seconds` rounded up before 1970. `concat_ws(x, NULL)` was refused.
- **Cause:** Each is a fault of DataFusion.
- **Fix:** `exact/edges.rs` mends each. Three that upstream also changes stay, as dialect: `^` matches at the start position of `regexp_count`, `regr_r2` of a level line is null, and `epoch` counts 360 days a year.
- **Test:** `a_row_is_not_read_by_the_shape_of_its_neighbours`, `a_time_before_1970_is_rounded_down`, `columns_give_what_their_rows_give_as_constants`.
