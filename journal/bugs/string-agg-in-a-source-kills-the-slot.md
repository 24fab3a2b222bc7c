# `string_agg` in a `SOURCE` killed the slot

**Found by:** An independent test of Python functions.

**How it showed:** A bundle with 300 MB of joined text killed its slot, and the text came as `large_string`.

**Cause:** A type that the cutting of calls did not know weighed four bytes a row.

**Fix:** Every type is weighed, and large text comes as plain text.

**Test:** `joined_text_arrives_as_plain_text_in_parts_that_fit`.

**Cost:** None.
