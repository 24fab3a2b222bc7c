# Other spellings of a list were still one `unnest`, and a `FLOAT` lost digits

**Found by:** An independent test of the changes to SQL.

**How it showed:** `unnest([i]), unnest(make_array(i::DOUBLE))` were taken for one. `log(2, f)` of a `FLOAT` had become a
`FLOAT`, and a whole one lost digits as a decimal. Some runs of 0.3.0 went on though their rows had changed.

**Cause:** Calls were compared by their text. The fixes for logarithms and casts had only doubles in mind, and the list of
changed forms was short.

**Fix:** Casts, brackets and subqueries are named in every `unnest` of a query that has two. Those logarithms take a double,
and a whole float keeps its digits. The list has `arrow_cast`, `IN` in an `unnest`, and long constants.

**What is left:** A run of 0.3.0 goes on if only its data has `0x0`, which now equals the zero address. To stop it, every
comparison of text would have to count as changed. Its test is `known_issue_a_run_of_0_3_0_stops_if_its_data_may_have_a_short_zero`.

**Test:** New cases in the tests of [those](two-unnests-are-taken-for-one.md)
[fixes](double-cast-to-decimal-makes-up-digits.md), and in `a_run_of_0_3_0_stops_only_at_a_form_that_has_changed`.

**Cost:** None.
