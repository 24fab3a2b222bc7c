# An older run went on though its SQL had changed meaning

**Found by:** A review of [the list of unchanged forms](upgrade-changes-sql-in-mid-run.md) against every change since 0.2.0.

**How it showed:** By reading: such a run would have ended with bundles of two meanings.

**Cause:** Later fixes changed a comment with a lone CR, `l.tx.value` beside a table `tx`, an output's name inside `ORDER BY`, keys of maps behind a
qualifier, and `=` or `USING` on binary of unknown width. The list also took a struct's field for a column of its name.

**Fix:** All of those count as changed.

**Test:** `only_listed_forms_go_on`. It failed on the code before the fix.

**Cost:** A few more runs must be run again after the upgrade.
