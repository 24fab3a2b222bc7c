# A joined group's key was taken to be unique among later groups

- **Found by:** An independent test of SQL models.
- **How it showed:** After a join to a grouped subquery and `GROUP BY its_key, day`, a later `DISTINCT`, `GROUP BY`, `ORDER BY` or join gave wrong rows.
- **Cause:** DataFusion lets a key that determines one side of a join determine all of an aggregate above it.
- **Fix:** Functional dependencies are taken from each item of a `FROM`, and from whatever the four rules that read them are shown. That replaces the patch for `GROUP BY k, ROLLUP (x)`. One pass before each rule was tried first, and failed: the optimiser derives schemas again in the middle of a rule.
- **Test:** `a_joined_groups_key_is_not_unique_among_later_groups`.
- **Cost:** A redundant `DISTINCT` or join is now computed. A column that is neither grouped nor aggregated is refused, even if a subquery's key determines it.
