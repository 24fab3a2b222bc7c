# One run had rows of two versions of a package

**Found by:** An independent test of Python functions.

**How it showed:** The operator upgraded the prepared interpreter during a run, or before a resume.

**Cause:** Versions were compared only when a slot loaded the run, and only for listed packages.

**Fix:** Each start of a process asks whether the interpreter has changed. Packages that the file imports are pinned too.

**Test:** `a_prepared_package_is_pinned_though_it_is_not_listed`.

**Cost:** A run waits for a worker with its version of each imported package, pyarrow included.
