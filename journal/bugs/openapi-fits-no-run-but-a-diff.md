# `openapi.json` fitted no run but a diff

**Found by:** An independent test of the HTTP API.

**How it showed:** The description demanded a diff's fields of every run, and gave one JSON reply as text.

**Cause:** A flattened option was described as a diff or else null.

**Fix:** Its fields are optional.

**Test:** `replies_fit_their_description`, which holds real replies against the description.

**Cost:** None.
