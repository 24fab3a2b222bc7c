# Markers of dependencies are not evaluated

**Found by:** The fix for [ignored pins](pinned-version-is-ignored.md), which left it open.

**How it showed:** Under `--python`, a function ran with a version that it pins only for another Python.

**Cause:** Of a package's lines with markers, any may be met.

**Fix:** None yet. One with `pep508_rs` 0.9 worked, and was taken back: it brings in `version-ranges`, which is under
MPL-2.0, and the binary holds only permissive code. Its 0.6 is no longer kept up, and `packaging` is not in every
interpreter.

**Test:** `a_marker_decides_which_pin_a_prepared_interpreter_must_meet`, expected to fail.

**Cost:** None.
