# An older table vouches for a source of which nothing is left

**Found by:** A review of the survey of older sources.

**How it showed:** Only in a test. An earlier release makes a table from an import with a hole. That source is dropped and purged before
0.4.0 has surveyed it. The table then vouches for the hole. The same holds for a table of 0.1.0 whose version of its source has
been replaced and has expired, and it held if a table between the two had been purged.

**Cause:** No record or file shows the hole any more. 0.1.0 did not even record which version a run read.

**Fix:** Such a table's input is [unknown](../censuses.md), and vouches for nothing.

**Test:** `an_older_table_with_a_hole_erases_nothing_whatever_is_left_of_its_sources`.

**Cost:** A sound one replaces other tables' rows only with `publish --allow-shrink`.
