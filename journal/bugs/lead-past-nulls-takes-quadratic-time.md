# `lead ... IGNORE NULLS` took quadratic time

**Found by:** An independent test of the journal's claims.

**How it showed:** Over a million rows of one key, whose last nine tenths had no value, it had not ended after 90 s. It now takes 2.

**Cause:** In a long partition, DataFusion's streaming `lead` held all rows, and searched the later ones anew for each row that had no value to find.

**Fix:** The rows go to scratch, and it [reads ahead there](lead-past-nulls-keeps-every-value.md), counting its way through the values that are not null.

**Test:** `lead_past_a_long_run_of_nulls_holds_none_of_its_rows`, `lead_finds_its_value_past_any_run_of_nulls`

**Cost:** Such a partition is written to scratch once.

**Still open:** `nth_value`, and `first_value` over a frame to the end, also search a run of nulls for each row, though far faster: 5 s for a million.
