# `round` to computed places changed its type

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** `round(x, 18 - 16) IN (...)` was always false.
- **Cause:** Its scale changed once the places were folded, after the list had been cast.
- **Fix:** Constant places are folded first. With any others the call keeps its type.
- **Test:** `round_keeps_its_type_once_its_places_are_known`.
