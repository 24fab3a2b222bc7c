# A hole inside a file erased bundles

Found by an independent test of imports. A file had rows in every block but for 2,000. A run emptied those bundles.

**Cause.** A file stood for everything from its lowest row to its highest. Only stretches between files were judged.

**Fix.** Stretches inside files are judged too, and are missing or unsure unless they are short and ordinary
([import](../import.md)).

**Test.** `patches_holes_and_dates_erase_nothing` and `a_hole_inside_a_file_is_missing_or_unsure`. On 0.2.0 it already
fails at an earlier case than this one.

**Cost.** A first rerun from another sparse source, with no ranges in its names, can be refused until `import --blocks`
vouches for it.
