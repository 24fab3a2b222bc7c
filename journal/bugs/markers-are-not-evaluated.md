# Markers of dependencies were not evaluated

**Found by:** The fix for [ignored pins](pinned-version-is-ignored.md), which left it open.

**How it showed:** Under `--python`, a function ran with a version that it pins only for another Python.

**Cause:** Of a package's lines with markers, any could be met.

**Fix:** The probe of the interpreter gives the markers' variables, and `marker.rs` evaluates each marker. A library was
tried first: `pep508_rs` 0.9 brings in `version-ranges`, which is under MPL-2.0, and the binary holds only permissive code.
Its 0.6 is no longer kept up, and `packaging` is not in every interpreter. Versions are still compared by `pep440_rs`.

**Test:** `mistakes_are_refused_at_submit_and_leave_nothing`, whose new case was an expected failure before, and the tests in
`marker.rs`.

**Cost:** None.
