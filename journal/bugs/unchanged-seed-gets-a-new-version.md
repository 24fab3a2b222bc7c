# Each apply gave every seed a new version

Found by an independent test of the clients.

**How it showed.** Totals and running sums that read a seed were computed again every day, and `restore` gave the rows that it was to undo.

**Cause.** An import records its files' folder. A seed's was a temporary one, with a random name.

**Fix.** The file lies in a folder of a fixed name, inside the temporary one.

**Test.** `an_unchanged_seed_keeps_its_version_so_that_a_restore_gives_the_earlier_rows`.

**Cost.** None.
