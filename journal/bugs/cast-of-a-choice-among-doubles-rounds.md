# A `BIGINT` beside a double was cast back rounded

- **Found by:** An independent test of clients and SQL.
- **How it showed:** `CAST(coalesce(wei, 0.0) AS DECIMAL(38, 0))` stored 123456789012345680 for 123456789012345678. So did `CASE` and `greatest`, and a cast to `BIGINT`.
- **Cause:** Only words asked for the exact value of such a choice.
- **Fix:** From 2^53 on, a cast to an integer or a decimal takes that value too. Smaller values are cast as before, so they keep their answers and their speed.
- **Test:** `a_cast_of_a_choice_among_doubles_keeps_an_integers_digits`.
- **Cost:** Each large value takes microseconds.
- **Still open:** Where the choice is made in an inner query, or beside a double that has no exact value, only the double reaches the cast. A refusal would hit every cast of a large computed double. A decimal beside a double in `coalesce` is rounded too, and so is a small difference of two such choices. `known_issue_a_cast_rounds_an_integer_that_has_become_a_double` shows these.
