# Two steps over an `unnest` were refused

- **Found by:** An independent review of this release's fixes.
- **How it showed:** A `WITH` that was read twice had "two columns named `__place_0`".
- **Cause:** Each step that breaks ties added the places again.
- **Fix:** A step uses those that its input has.
- **Test:** `two_steps_may_break_their_ties_by_the_same_places`.
