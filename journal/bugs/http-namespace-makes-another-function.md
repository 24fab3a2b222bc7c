# `"namespace": "default"` made another function

**Found by:** An independent test of access.

**How it showed:** A stopped update that was sent again over HTTP was applied twice.

**Cause:** Only the command brought the namespace to one spelling.

**Fix:** The scheduler does.

**Test:** `a_function_has_one_digest_however_its_namespace_is_spelt`.

**Cost:** None.
