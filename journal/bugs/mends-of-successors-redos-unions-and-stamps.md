# Four fixes went too far

**Found by:** An independent test of refreshes and upgrades.

**How it showed:** A reader of a dropped `staging` was rewritten from an unrelated table that later passed through that name. A
sound `redo` was refused once a table that is read whole had grown. A union with `0x` hex read bare `10` as ten. A stamp named
`extractedAt` made an overlap look like a reorg.

**Cause:** Each rule was wider than its bug.

**Fix:** A table that passed through a dropped name only casts doubt on later bearers. So the reader of a source that was dropped,
made again and published is blocked, as in 0.6.0, and its two tests no longer ask that it follow. A run behind a whole table
counts for all blocks. Only an arm that is known to be decimal lifts the doubt on bare hex. Stamps may be in camel case.

**Test:** `a_reader_does_not_follow_another_table_that_passed_through_its_sources_name`, the test after it,
`short_digits_among_bare_hex_are_not_read_as_decimal`, and `a_stamp_is_known_in_any_usual_spelling`.

**Cost:** None.

**Undone:** Counting a run behind a whole table for all blocks let a `redo` apply its function twice, as an independent test found.
Counting it so on both sides refused another sound redo. [Another fix](redo-refused-after-a-whole-table-grows.md) followed.
