# A cancel of several runs exited 2 after a change

- **Found by:** An independent test of the change that lets `cancel` take several IDs.
- **How it showed:** `cancel a unknown b` cancelled `a` and exited 2, which says that nothing has changed. It did not say that `b` went on.
- **Cause:** The first refusal was passed on as it was.
- **Fix:** A refusal after the first ID exits 1, and any failure gives the command for the IDs that are left.
- **Test:** `commands::a_cancel_that_is_refused_part_way_exits_1_and_names_the_runs_that_are_left`.
- **Cost:** None.
