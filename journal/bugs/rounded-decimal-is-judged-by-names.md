# A rounded decimal was judged by the names beside it

**Found by:** An independent review of fixes, before any release had it.

**How it showed:** One that pandas assigned over another column was stored. An exact 1.00 was refused once it was renamed.

**Cause:** A short double passed under any name that the frame had, and under no other.

**Fix:** It passes only if another column of the frame had that very double.

**Test:** `a_short_double_is_a_rounded_decimals_unless_another_column_had_it`

**Cost:** A frame with a rounded decimal has its other numbers searched once.
