# A `SOURCE` gave negative 256-bit numbers last

- **Found by:** An independent test of SQL.
- **How it showed:** Rows that are ordered by their columns reached Python with 0 before -2.
- **Cause:** That sort lies outside the plan, and went by bytes.
- **Fix:** It flips the top bit of signed words, at any depth.
- **Test:** `a_source_without_an_order_gives_negative_words_first`.
