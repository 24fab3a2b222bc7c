# Rows that were picked among ties missed their prices

- **Found by:** An independent test of SQL models.
- **How it showed:** With over ten million prices, a join lost most rows that `max_by` had picked.
- **Cause:** A bundle computes its rows once to find the prices within reach, and once to join them. The two picked other ties.
- **Fix:** Both passes are steadied, if those rows depend on an order.
- **Test:** `rows_that_were_picked_among_ties_find_their_prices_among_ten_million`.
- **Cost:** Such a function always takes the operators that sort. Not measured.
