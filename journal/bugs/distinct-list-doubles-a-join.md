# A distinct list with two spellings doubles a join

- **Found by:** An independent review of the known issues.
- **How it showed:** A join to `SELECT DISTINCT address` gave each row twice.
- **Cause:** `=` takes two spellings as one, and groups do not. Both are documented.
- **Fix:** Open, and not attempted. It needs a check that fails only where two spellings of one group's key meet in a join, whichever task has each.
- **Test:** `known_issue_a_distinct_list_with_two_spellings_doubles_no_row`.
