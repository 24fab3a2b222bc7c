# Some sound redos and publishes were refused

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A `select *` export could not be redone once a copy with the same text was published over its source. The
second of two steps by one Python file could not be redone after a rerun of the first. A table that once had the name could not be the one between.

**Cause:** Any run of the same text counted as a change, also one that copied or that replaced another. Any rows of a former bearer of the name counted as earlier ones.

**Fix:** A run has changed nothing where its rows have the digest of those that it read. A run of the function that has come to lie behind the source
is set against one that has ceased to. A former bearer's rows are excused where they were themselves made from the present table, and from none of its own.

**Test:** `a_plain_copy_is_redone_after_another_was_published`, `the_second_step_of_one_function_is_redone_after_a_rerun_of_the_first`,
`the_second_step_of_one_function_is_not_redone_on_its_own_change`, `a_table_that_had_the_name_can_be_the_one_between` and
`a_table_that_had_the_name_is_between_only_for_what_it_got_from_the_present_one`. All failed without the fix.

**Cost:** None. Rows that 0.1.0 wrote show that they are a copy only once `verify` has given both tables digests, as in
`a_verified_copy_without_digests_is_redone_after_another_was_published`.
