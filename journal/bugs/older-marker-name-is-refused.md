# The marker `python_implementation` was refused

**Found by:** A reading of the fix for [markers](markers-are-not-evaluated.md).

**How it showed:** Under `--python`, a dependency with `python_implementation == 'CPython'` was refused. Installers accept it.

**Cause:** The probe gave that variable only under its present name, `platform_python_implementation`.

**Fix:** It gives both.

**Test:** `a_marker_may_use_the_older_name_of_the_implementation`. It fails without the fix.

**Cost:** None.
