# A redo replaced a fix that was only a newer library

**Found by:** An independent test of the core.

**How it showed:** A Python file was run again with a newer release of its dependency. A plain `redo` of the first run put the old library's rows back, unmarked.

**Cause:** A redo need not spare a newer run of its own function, and since 0.4.0 the text alone said what that is. But a redo keeps its run's packages.

**Fix:** It spares any run whose packages or columns differ. The text alone still says whether a change would be applied twice.

**Test:** `a_redo_spares_a_rerun_of_its_function_with_other_packages`. It failed without the fix.

**Cost:** Such a redo needs `--blocks` also if the newer run only read other columns, as in 0.3.0.
