# Traces were doubled if their address was spelt otherwise

**Found by:** An independent test of imports, as a lead.

**How it showed:** Two files shared ten blocks of traces. One wrote `1,1` and null where the other wrote `[1, 1]` and `[]`. Both were imported.

**Cause:** The address is part of a trace's key, and was compared as text.

**Fix:** Only its steps are compared, and null is the empty address.

**Test:** `another_spelling_of_a_traces_address_hides_no_copy`. It fails without the fix.

**Cost:** None.
