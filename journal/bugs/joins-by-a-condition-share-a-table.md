# A join by a condition used another join's table

**Found by:** An independent test of shared scans and filters.

**How it showed:** Two joins by block whose keys differed only in a boolean, in one function or in two runs, paired the wrong rows.

**Cause:** A step shares a join's table under the addresses of its keys. The table copied booleans and let go of them, so the next join's came to lie at the same address.

**Fix:** The table holds its key arrays, and is charged for those that are not the route's own.

**Test:** `joins_by_other_conditions_share_no_table`. The same wrong rows showed on a cluster before the fix.

**Cost:** A step's computed keys now count toward its memory for as long as they are held.
