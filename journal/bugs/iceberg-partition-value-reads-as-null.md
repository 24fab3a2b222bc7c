# A partition's value was imported as null

**Found by:** An independent test of lakes and CSV.

**How it showed:** A file lacked a partition column such as `chain-name`, or a struct's field.

**Cause:** The library gives a null for a name that Avro escapes, and only top-level columns were filled.

**Fix:** Such a file is refused by name.

**Test:** `a_partitions_value_with_an_escaped_name_is_not_taken_for_null` and `a_partitions_value_in_a_struct_is_not_taken_for_null`.

**Cost:** None.
