# A pivot table's total of counted IDs was imported as a row

Found by an independent test of the fix that leaves IDs out of totals. It was never released.

**How it showed.** `Grand Total` under `Count of tx_id` became a row, so sums doubled.

**Cause.** Any name that ended in `id` was taken for one that nobody adds up.

**Fix.** A name of three words or more, or one that begins like `count_`, is added up again.

**Test.** `ids_and_decimals_that_add_up_by_chance_make_no_total`.
