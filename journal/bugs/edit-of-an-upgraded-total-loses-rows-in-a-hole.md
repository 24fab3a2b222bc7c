# An edit of an upgraded total lost rows in a hole

**Found by:** An independent test of upgrades.

**How it showed:** 0.5.0 made a total over a `LEFT JOIN` to a source with a hole. After the upgrade it became an inner join, and
the total fell from 6,000 to 5,600.

**Cause:** No record said how that source had been joined, and the guard took that for an inner join. So it did after Python.

**Fix:** What is not known counts as a `LEFT JOIN`, unless the function is the same.

**Test:** `nor_does_one_of_which_it_is_not_known_how_it_was_joined`.

**Cost:** The first edit that changes values of such an inner join needs `import --blocks`, if the joined source is unsure of
blocks among its rows.
