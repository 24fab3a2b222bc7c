# An as-of join after a comma was refused

- **Found by:** An independent test of SQL models.
- **How it showed:** `FROM t, unnest(t.ids) u ASOF JOIN p` had no column of `t`.
- **Cause:** The comma bound first only before plain joins.
- **Fix:** It also does before an as-of join.
- **Test:** `a_comma_before_it_binds_first`.
