# A sample's types blocked a refresh

- **Found by:** An independent test of functions.
- **How it showed:** A pandas function's refresh was blocked once an integer column had a null.
- **Cause:** Without `SCHEMA`, the sample's types were compared with the target's.
- **Fix:** Where every value of the sample fits, its floats count as the target's integers, and the other way round.
- **Test:** `new_blocks_whose_sample_has_other_types_are_cast_to_the_tables`
