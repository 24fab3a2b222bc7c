# A `LATERAL` took its types from a namesake further out

**Found by:** An independent test of SQL.

**How it showed:** Doubles were cut to integers, and the run committed other counts.

**Cause:** Of two tables with one alias, DataFusion gives a `LATERAL` the rows of the nearer and the types of the other.

**Fix:** The planner has chosen operators by then, so the query is refused where the types differ, with a hint to change
an alias.

**Test:** `a_lateral_subquery_takes_no_type_from_a_namesake_further_out`. It failed on the code before the fix.

**Cost:** None.
