# A distinct list with two spellings doubles a join

- **Found by:** An independent review of the known issues.
- **How it showed:** A join to `SELECT DISTINCT address` gave each row twice.
- **Cause:** `=` takes two spellings as one, and groups do not. Both are documented.
- **Fix:** A key that a join of the same query compares is grouped in its one spelling, and gives the least of its rows' spellings.
  The partitions of a window are merged too. Merging every group would change tables that count spellings.
  At first only the joined use of a `WITH` was merged, and an independent review lost its largest total. Now every use is.
- **Cost:** Such a group holds its key twice, if the key is text or bytes of unknown width. This was not timed.
- **What is left:** A list that another run has stored keeps both spellings.
- **Test:** `a_distinct_list_with_two_spellings_doubles_no_row`.
