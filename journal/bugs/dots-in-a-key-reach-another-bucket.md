# Dots in a key reached another bucket

**Found by:** An independent test of access.

**How it showed:** An analyst asked a catalog for `../payroll/pay.csv` in a listed bucket, and got it with that bucket's role.

**Cause:** The path's first segment chose the role, and then the URL resolved the dots.

**Fix:** `Place::url` builds every such address. The decoded key must have no `.` or `..` segment, and must be the same after parsing, which also covers escaped dots and backslashes.

**Test:** `no_key_leads_out_of_its_bucket`. It failed before the fix.

**Cost:** A key with an empty segment is refused too. No import could name one.
