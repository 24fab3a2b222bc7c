# A flipped join in a Python function's `SOURCE` swapped a table's chain

- **Found by:** Reading the code, during the fix for SQL.
- **How it showed:** `eth LEFT JOIN base` became `base LEFT JOIN eth`. Base's rows replaced Ethereum's, with exit 0.
- **Cause:** A Python function recorded no plan, so both chains counted as giving its rows.
- **Fix:** The arms of its `SOURCE` are recorded apart, and the guard of chains goes by them. They are not taken for the table's own arms, since Python may return the other side's values, and a reorg of that side must still reach them.
  A join in Python itself stays open. Its code shows nothing of whose rows it returns, and rows need have no column that names their chain. The only sound rule would refuse every edit of a function that reads two chains.
  The new field was first named `picks`, as one of another type is in the runs that 0.7.0 stored. Those could then not be read, which an upgrade from it showed.
- **Test:** `a_flipped_source_of_a_python_function_needs_the_option_once`, and `known_issue_a_flipped_join_in_python_itself_is_not_seen`.
- **Cost:** A table that an earlier release wrote is guarded from its next run on.
