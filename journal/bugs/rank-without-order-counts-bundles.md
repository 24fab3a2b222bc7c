# `rank()` without an order counted earlier bundles

- **Found by:** An independent test of SQL models.
- **How it showed:** A run gave ranks above 1.
- **Cause:** State was carried between stretches, though all rows are peers.
- **Fix:** Such a window carries none.
- **Test:** `without_an_order_all_rows_have_the_first_rank`.
