# A running `min` or `max` of nested lists kept the first

- **Found by:** A review listed it, without a script.
- **How it showed:** Over `[[2]]`, `[[1]]` and `[[3]]`, both stayed `[[2]]`.
- **Cause:** DataFusion takes a comparison that it cannot make for "not better".
- **Fix:** Their encodings as rows are compared.
- **Test:** `the_least_and_greatest_list_are_those_of_a_sort`.
