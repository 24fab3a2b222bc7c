# A run of 0.3.0 went on with another meaning of its SQL

**Found by:** An independent test of upgrades.

**How it showed:** It ended done with 999999.999999999983 beside 1000000, unmarked. Repairs mixed rows likewise.

**Cause:** The list of changed forms took a column for an integer by its name, also where `UNION`, a list of names or `REPLACE`
had given that name to a double. It lacked three functions that cast, quoted names of functions, and other kinds of string.

**Fix:** No name tells a type in a query that has one of those, and the list has the rest.

**Test:** New cases in `a_run_of_0_3_0_stops_only_at_a_form_that_has_changed`.

**Cost:** More unfinished runs of 0.3.0 stop at the upgrade.
